# Silent archive holders were logged as a loss

**Found by** two model testers, of the core and of the operator's tools. The log line was new in this release.

**Symptom.** On a slow link, and with all disks full, satellites logged `no archive holder is current`. The guide gave that line as the sign that every copy is lost,
and went on to "empty disks if necessary". An operator could have emptied the only good copies.

**Cause.** The line was logged whenever all three calls of a batch or an audit failed, for any reason.

**Fix.** Such a failure starts the check that `zimra recover` uses, and only a confirmed loss is logged.

**Cost.** Three or six small calls after a batch or audit that no holder accepted.

**Test.** `loss_is_logged_only_if_every_holder_lacks_a_batch` fails without the fix.
