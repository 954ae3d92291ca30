# Requests that hyper refused got an empty body

review 9. Found by a model reviewer, on real processes.

**Symptom.** 101 headers got 431, and a malformed header 400, without a problem document.

**Cause.** hyper answers those before the router runs, and has no hook.

**Fix.** The connection's stream recognizes that response, and adds the document.

Over HTTP/2, the h2 library sent an empty 431 from 16 KiB of headers, and closed the connection above 64 KiB. It now decodes 256 KiB, and the terminal itself refuses more than 16 KiB.
`oversized_headers_over_http2_get_a_problem_document` failed before. A connection can hold that much memory while its headers arrive.

**Open.** That moves the case: the empty 431 now starts at 256 KiB (`headers_beyond_the_http2_decoder_limit_get_a_problem_document`). A decoder needs some limit. Inserting a DATA frame into the output was rejected by reading:
h2 would not debit its flow control window, and could then exceed the client's.

**Attempt.** Without any limit on the decoder, that test passes. But 2 MiB of headers then took 150 MB of memory, and 30,000 distinct headers still got no document, because h2 refuses more than 24,576 itself.
One client could exhaust a terminal's memory, so the change was not kept.

**Tests.** `request_with_too_many_headers_gets_a_problem_document` failed without the fix. `unparsable_request_gets_a_problem_document_also_after_another_request` is new.
