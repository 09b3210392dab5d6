# Five campaign seeds fail after the redesign of writes and resets

At f1528a74, none of 5,868 seeds from 2000001 failed. At e5c99d96, five of 7,974 from 3000001 did. We did not bisect, so the changes between the two are suspects. None is fixed, and none reports a lost write or a wrong answer.
The seeds reproduce only at that commit.

| Seed | Finding | What the log shows |
|---|---|---|
| 3007560 | A recovery has 5 members after a full group of 7 | Not read. It lowers the fault limit, so it goes first. The growth of such a plan is known to be best effort |
| 3001682 | `11*` stays unavailable | The loader loads and commits a new group, which never opens, and starts further resets. The range had been recovered with too many faulty members |
| 3003318 | A reset never finishes | One of four members is left. The command rightly demands `--accept-rollback`, which the campaign's operator apparently never passes |
| 3004220 | A reset never finishes | Not read |
| 3006750 | `00*` stays unavailable | Not read |

## The production promise check fails too

Its first run with all 11 faults, at e5c99d96, healed after nine. In the tenth, which follows the restore of the whole network, the last range lost 26 members in a supervisor outage and stayed at 38 votes
until the check gave up. The checker reported 12 violations of P6, and no other kind. That fault passed at 3828e455 without the restore before it. It is not traced.
