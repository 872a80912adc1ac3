# Founding a fleet as three, and telling two histories apart

## The problem

Three bugs took an old disk for the newest. A founder's disk from before the others joined [confirmed a revocation and dropped it](bugs/old-founder-confirms-and-loses.md).
New coordinators [made such a disk the state of three](bugs/added-coordinator-admits-revoked.md). And after all three had run on old disks, the newest ones were [mixed with that run](bugs/newest-disks-put-back-stay-refused.md).
Each earlier fix asked more hosts to vouch for the disk. None could be complete, since every host may be as stale.

## Founding

| Option | Verdict |
|---|---|
| Wait for more hosts | Tried three times. A lone disk and its stale hosts look the same as a fleet that never grew. |
| Name the three addresses at the founding, as etcd does | All three would need the key before any runs, so the operator would copy a file in place of a ticket. |
| Mark the first write, and serve nothing alone | Chosen. No disk of the fleet lacks the mark. The founder still hands out the coordinators' ticket, which follows from the key and so cannot be lost. |
| Put the mark in tickets too | Not needed. A coordinator with an empty disk and a ticket joins, and gets the mark with the state. |
| Mark every fleet | `lull up` and a first try on one machine would wait for ever. |

`--alone` and `--restore` remove the mark, since they are the operator's word that one disk must do. A fleet that grows from one keeps its [stated limit](../docs/limits.md#a-lone-coordinator).

**Cost.** Such a fleet answers nothing until its second coordinator votes. The chart therefore publishes the coordinators' ticket first, and the other tickets afterwards.

## Two histories

Each term has a random id, and the state counts each term's commits. A state has only committed entries, so in one history one state is the start of the other.
If each of two states lacks the other's last commit, their histories differ. A member checks that with each answer at the gate, and stays there while any differs.

| Option | Verdict |
|---|---|
| Send the list of terms with each answer | It grows with the fleet's age, and a leader polls ten times a second. One mark and a second call, at the gate only, do the same. |
| Let two members of one history pass | Unsound. A third disk from before the split agrees with both histories, so both would pass. |
| Have the odd member set its state aside | It may be the newest disk, and the only copy of confirmed changes. |

**Cost.** While one member stays out, another that restarts stays out too, until the operator has settled which history holds.

**Left.** The old disks' history differs only from their first commit on, which follows their first election within milliseconds. A newest disk that passes the gate between the two is not told apart. This was found by reading.

**Lines.** About 250 were added and 30 removed, without tests.
