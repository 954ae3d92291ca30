# Rows were `unavailable` after an upgrade

K16. Shown once by CI, after which the test waited it out.

**Symptom.** The first conversation lists after an upgrade from 0.3.0 lacked peers, titles and last messages, with no fault.

**Cause.** Old rows have no previews, so a list reads the archive, and the first read of an old store waited for its conversion. That is by reading: the failure of CI was not reproduced.

**Fix.** A satellite converts its store when it opens it, before it serves anything. The upgrade test takes the first response again.

**Cost.** The first start after that upgrade takes as much longer as the conversion.

**Tests.** `old_store_is_converted_before_it_takes_reads` fails without the fix.
