# A host's emulated fault cut off a satellite of another host

core-6. Found by a model tester of the core.

**Symptom.** In `dev` on three hosts, `zimra fault cutoff --host` left some cells unavailable for the whole fault, although two of their voters ran elsewhere.

**Cause.** A satellite with a fault relays no emulated traffic, and all four neighbours of one satellite were on that host. So one fault became two.

**Fix.** A satellite that only stopped routers enclose keeps the routes that it would have without them. Cut links still isolate it.

**Cost.** The emulation no longer shows an orbit's isolation of a satellite by four dead neighbours; `link-cut` does.

**Test.** `satellite_whose_neighbours_are_all_down_stays_reachable_unless_its_links_are_cut`.
