# `since` missed a changed state or title

W13, and a lead. Found by a model that compared the documents with the promises, and by a model tester of conversations.

**Symptom.** A follow, an unfollow or `conversations_from` changed a row between `request` and `active`, and the upgrade from 0.5.0 withheld a title. `since` delivered none of these rows.

**Cause.** A row's state and its withheld content are derived at each read, and those commands changed only the inputs.

**Fix.** A `RequestSnapshot` compares the affected requests before and after the command, and changes the rows that differ. The finalization changes each group whose row may show a withheld sender.

**Cost.** A follow makes four more lookups. A change of `conversations_from` visits each unused row of its account.

**Tests.** `since_delivers_a_request_whose_state_a_follow_or_the_contact_policy_changes` and `since_delivers_a_row_whose_title_the_upgrade_withholds` fail without the fix.
