# Downloads ignored most conditions of RFC 9110

**Found by** a model tester who compared the product with outside specifications.

**Symptom.** A weak tag, a list or `*` in `If-None-Match` gave 200. `If-Match` and `If-Range` were ignored. `HEAD` fetched the whole file from the satellites, and answered a `Range` with 206.

**Cause.** The route compared one header with one string, and did not know its method.

**Fix.** The crate `headers` evaluates the conditions, and `HEAD` reads only the file's description.

**Test.** The download test of `crates/zimra/tests/cluster/media.rs` has twelve conditions and a `HEAD`. It failed before, at the weak tag.
