# Compressors and JSON bodies counted in no allowance

client-1 and client-6. Found by a model tester of the terminal.

**Symptom.** One HTTP/2 connection without a token made the terminal grow by 900 MiB with 600 unread compressed replies, and by 0.7 GiB with 2,000 unfinished JSON bodies.

**Cause.** A compressor lived until its client had read the reply, and had by then released the reply's reservation. Only the bodies of uploads were counted.

**Fix.** The rule: whatever waits for a client is at most 32 KiB, or counts in an allowance. A reply is compressed to its end at once, and the result takes over the reservation.
Every request body is read by `read_body`, which counts it.

**Cost.** A large reply's first byte waits for its compression. While the shared allowance is full, a request of over 32 KiB without a token gets 429.

**Remains.** The bound is for each request, so 2,048 requests on one connection can still hold 64 MiB.

**Tests.** `reply_is_compressed_before_its_client_reads_it` and `unfinished_json_bodies_are_bounded_also_without_a_token`.
