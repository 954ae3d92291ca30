# A holder with files is replaced slowly while a tenth of all frames is lost

**Open.** Found by `zimra-sim --archive-healing`: 10 of 150 seeds, all with files and 10% loss. No data is lost.

**Symptom.** The candidate is not current within the test's 130 s, of which about 60 s pass before it is selected.

**Cause.** Each file takes two calls, and each lost frame costs a timeout of 5 s. The real transport loses frames only with a connection.

| Change | Of those 10 seeds, fail |
|---|--:|
| None | 10 |
| A file's read doubles its timeout, as a batch's does. It rose to 160 s at once, so two lost frames stalled a repair for that long (seed 20527 of the ordinary run). Kept. | 6 |
| A repair copies 32 files of later batches along with the next. Not kept. | 8 |
| Both | 7 |

Each change shifts the runs, so these counts differ by little more than chance. The doubling costs a file of one read up to five repeats on a slow link, where it had one.

**What remains.** A read could go to the second holder after a round trip without an answer, as a user's read does.

**Test.** `cargo test --release -p zimra-sim healing_with_files -- --ignored` runs every seed, and is expected to fail with this symptom alone.
