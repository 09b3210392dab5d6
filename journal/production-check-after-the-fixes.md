# T23: the production promise check after the fixes of lost data

One run of `TestPromisesHoldInProduction` on f31e7bb4, with 130 real peers on 9 cores that other tests also used. It **failed**, and was not repeated.

All faults healed, the slowest in 21 s. Of 171,482 operations, none lost a write or gave a wrong answer. Five lookups broke P6.

All five were by one Go client, in the range `1*`. They began within 1.3 s of each other, about 2 s after the crash of 26 members of the other range and 10 of their own, which directly followed a reset.
Each ended at its timeout of 30 s, three with "no query sent" and one with no vote in the configuration of that reset's generation.

[An earlier check](final-verification.md) saw "no query sent" beside a loading range too, so the cause may be older than the fixes. It was not traced. The read window of that range in the client is the first thing to look at.

The fixes of the address quota, of the rehearsed restore, of `ReceiveEntries` and of the inbox write-back came after this run.

**The campaign** ran 556 seeds from 9000001 on eac44c9d. None failed, and one met the listed bug of a successor without a majority. 52 left the assumptions, and none of those broke an invariant.

## The next run

It passed at 80fa3dc9, with 153,660 operations on a busy machine, after [two fixes of the read window](read-window-pauses-outlast-their-cause.md). One run does not prove that either was the cause.
Three small changes of the product followed it: 36aed499, 743ee801, and the progress of bulk writes.
