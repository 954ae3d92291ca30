# The simulator acknowledged replies before they had left

**Symptom.** `large_reads_and_requests_cause_no_retry_and_no_failover_for_another_account` failed after unrelated changes. With other seeds it
failed in 3 of 10: one post took 266 ms, against a limit of 250. Most of the others took 190-245 ms.

**Wrong guesses.** A post needs too many round trips: it has about four passes through the interface, and each took 50 ms. A large write shares an
earlier write's packets in the model of the interface: forbidding that changed no latency.

**Cause.** The interface held up to four replies of 3.3 MB, although an account's window permits one. The simulator answered each
`AcknowledgementRequest` one round trip after its *turn*, while the reply before it still waited for the interface. A real client answers only when it has read that reply.

**Fix.** The acknowledgement follows the departure of the frames before it. The test's seed, load and limits are unchanged. In 20 of 20 seeds the slowest post now takes 66-67 ms.
