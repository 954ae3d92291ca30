# A replaced holder passed the write of a revoked token to another cell

The rest of K13 ([backward-reads.md](backward-reads.md)). Found by the model that fixed its first part, by reading.

**Symptom.** A holder is frozen with its clock, and its successor revokes a session. After it resumed, the old holder accepted that token, and the message was stored in a group of another cell.
By the code, a block that was set during the freeze was missed in the same way when a member was added.

**Cause.** Only the answer waited for the confirmation of the lease. A local write cannot commit under an old lease, but another cell trusts the caller's checks.

**Fix.** A client's write waits for its ticket before it calls any other holder (`call_holder` in zimra-core/src/caller.rs). Only three reads are exempt, so a new kind of call is safe by default.
The other cell cannot check the caller's lease number instead, because it need not have heard of the successor.

**Test.** `resumed_holder_passes_no_write_of_a_revoked_token_to_another_cell` fails without the fix. No real virtual machine was suspended.

**Cost.** A send, deletion or group change in another cell takes one round trip to the nearest voter longer, and up to 5 ms more. Writes that commit in their own cell first take no longer.
