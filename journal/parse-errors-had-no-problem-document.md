# Requests that hyper refused got an empty body

review 9. Found by a model reviewer, on real processes.

**Symptom.** 101 headers got 431, and a malformed header 400, without a problem document.

**Cause.** hyper answers those before the router runs, and has no hook.

**Fix.** The connection's stream recognizes that response, and adds the document. Over HTTP/2, the h2 library still sends its own empty 431 for over 16 KiB of headers.

**Tests.** `request_with_too_many_headers_gets_a_problem_document` failed without the fix. `unparsable_request_gets_a_problem_document_also_after_another_request` is new.
