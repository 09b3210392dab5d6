# J2: a rollback went on without survivors that it could not read

**Found** by a model that read the code, and on real processes with `--members-faulty`. Survivors answered pings, but their large datagrams were lost.

**Cause.** To keep colluders from blocking a repair, the loader tolerated up to 11 such members, and any number while fewer than 22 answered. It cannot tell the two apart, so it guessed, and the guess lost data.

**Fix.** Every member that answers and has not supplied its records blocks a rollback or a discard. Only `--members-faulty` overrides that, up to the fault limit.

**Cost.** One colluder among the survivors now makes the operator pass that flag. A reset from 22 or more members is not affected.

**Tests.** `TestSurvivorsWhoseRecordsDoNotArriveBlockALoss`. `TestFewMembersThatIgnoreTheLoaderBlockNoRollback` required the guess, and now requires the refusal, and the same result with the flag.
