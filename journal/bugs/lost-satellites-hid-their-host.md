# Three lost satellites hid their host, and vacant slots delayed a repair

lease-2 and H9. Found by a model tester of leases.

**Symptom.** On three hosts, three satellites of one were lost in turn. 14 of 60 cells then kept their voters on two hosts, some for over 100 s. Before 20 vacant slots, a lost voter was replaced after 15 s.

**Cause.** A holder learned about a satellite only by naming it as a voter, one in 0.7 s. To bound that, it gave up a host after three suspicions, and then tried only its scheduled voters, which were the lost ones.

**Fix.** The holder [searches](../cells-among-vacant-slots.md#placement) with the queries that callers use. It gives up a host only if 16 satellites that span its slots, or all of a smaller host, are unusable.

**Cost.** While a host is lost or drained, each worker whose cells pass over it sends 16 queries every 2 s.

**Tests.** `lost_satellites_of_one_host_do_not_hide_its_others` and `lost_voter_before_vacant_slots_is_replaced_within_ten_seconds`.
