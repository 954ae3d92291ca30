# `since` missed a changed state or title

W13, and a lead. Found by a model that compared the documents with the promises, and by a model tester of conversations.

**Symptom.** A follow, an unfollow or `conversations_from` changed a row between `request` and `active`, and the upgrade from 0.5.0 withheld a title. `since` delivered none of these rows.

**Cause.** A row's state and its withheld content are derived at each read, and those commands changed only the inputs.

**Fix.** A `RequestSnapshot` compares the affected requests before and after the command, and changes the rows that differ.

**Open.** The title. The finalization at first changed each row that may show a withheld sender. It cannot tell a cell from 0.5.0 from one that began with 0.6.0, so `since` then repeated unchanged rows of the latter,
which the test of released data directories refused. The change to the rules of 0.6.0 must replay as it did.

**Cost.** A follow makes four more lookups. A change of `conversations_from` visits each unused row of its account.

**Tests.** `since_delivers_a_request_whose_state_a_follow_or_the_contact_policy_changes` fails without the fix. `since_delivers_a_row_whose_title_the_upgrade_withholds` is expected to fail.
