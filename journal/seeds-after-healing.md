# Seeds 0-9,999 after healing, retirement and the CPU faults

At ee8a6e4, 9,998 of 10,000 seeds pass, with 85,834 faults and 9.5 million operations. Neither failure loses data or gives a wrong answer. A later commit may move them to other seeds.

| Seed | Failure | What is known |
|---|---|---|
| 3141 | A follower of an idle directory shard stays one commit index behind for 30 s | It has the entry, and follows the holder. By reading, a follower ignores a commit notice while its grant has lapsed, and the holder announces each index once. `commit_notice_that_arrives_between_two_grants_is_repeated` shows that state, and a new grant now repeats the notice. The seed itself was not replayed. |
| 7002 | A feed load on a satellite with a `CpuThrottle` fault has no answer for 2 s | The fault is new, so 0.5.0 was never tested with it. Not traced. |
