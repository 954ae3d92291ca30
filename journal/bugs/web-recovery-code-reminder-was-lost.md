# An account had neither a recovery code nor a reminder

web-6. Found by model testers of the web client.

**Symptom.** A reload after a recovery lost the new code, and another account replaced the reminder of a password change.

**Cause.** The reminder was one item for the browser, and was set only after some replies.

**Fix.** Each account has its own. It is stored before any request that ends a code, and removed by a refusal or once the new code was shown.

**Tests.** Seen to fail without the fix: "each account that may lack a recovery code is reminded".

**Cost.** A request without a reply leaves a reminder that may be needless.
