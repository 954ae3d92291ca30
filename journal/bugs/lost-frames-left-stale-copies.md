# Lost frames left a follower a commit behind, and a former standby with its copy

H14. Found by the simulator, in seed 32216 and in one run of `--turnover`. Neither run was repeated; the causes were found by reading, and reproduced by directed tests.

| Symptom | Cause | Fix |
|---|---|---|
| A follower of an idle group stayed one commit behind | The holder took an acknowledgement for that of its newest retransmission, and so believed that the commit index in it had arrived. It then sent no notice, which would explain why repeating notices had not helped. | An acknowledgement proves only the commit index of the first transmission. |
| A former standby kept its copy for over 30 s | Its queries backed off to 30 s, although silence may be a lost frame or a replacement that is not current yet. | It asks at every batch interval. |

**Cost.** The standby of an unavailable cell sends 12 queries every 3 s instead of every 30 s.

**Tests.** `late_acknowledgement_of_a_first_transmission_does_not_hide_a_lost_commit_index` and `former_standby_drops_its_copy_soon_after_its_queries_arrive_again`.
