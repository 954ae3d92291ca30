# A replaced machine accepted peers

- **Found by:** a model tester of the operator's tools (operator3-8).
- **Symptom:** After `replace --with OLD`, the old machine held leases.
- **Cause:** Only the generation of the connector was checked.
- **Fix:** The hello also has the generation expected of the acceptor, which changes wire version 5.
- **Test:** `satellite_of_a_replaced_host_accepts_no_peer`
