# A refused write with a key of the future affected other writes

clients7-1 and clients7-6. Found by a model tester of the HTTP API, on real processes. Neither was released.

| Symptom | Cause |
|---|---|
| After a refused send from a device with a fast clock, the account's posts got 503 while two archive holders were down. | All refusals of a sender shared one watermark. |
| The repeat of a wrong password opened a session, once the owner had changed to that password. | [To protect that watermark](future-key-of-a-guess.md), a refusal whose key was over 1 s ahead was not stored. |

**Fix.** The refusals of each target stream have their own watermark, and so have sign-ins. Every wrong password is stored again.

**Cost.** After anybody's wrong password with a key of the future, the account's sign-ins search the archive until that time, as those with other kinds of key do.
So they fail while two archive holders are down. The account's other writes are not affected.

**Tests.** `refused_send_with_a_future_key_makes_no_post_need_the_archive` and the last assertion of `wrong_password_with_a_future_key_makes_no_write_of_the_owner_search_the_archive` failed without the fix.

**Open (H10).** Not built: store failures under a scope of their own, which a correct password searches only if the password has changed since one was stored. A failure's only effect is to refuse its key after such a change.
That needs a stored flag for each account, and a second search for the results from before the upgrade. Scopes by the key's time do not help, because the guesser chooses it.
