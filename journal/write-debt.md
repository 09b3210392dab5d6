# Making senders pay for incomplete writes

All figures are simulated on tmpfs, in datagrams sent per honest peer-second.

## Problem

The colluders of `peak_and_storm` send new records to 1 to 42 members of their group, 2.4 records a second against 0.3 of all honest clients. Anti-entropy completes them.
With 102 peers that cost about 2.3 in pushes and fetches and 1 in comparisons, and the larger ranges lengthened every copy.

## What cannot work

| Idea | Why not |
|---|---|
| Discard what few members hold | A saved write can have 22 honest holders, and a member cannot discard what it has acknowledged until it is frozen |
| A quota for each address | 15,000 addresses, each writing to a range once an hour, give that range 4 writes a second |
| A lower free rate | An attacker has 3.6 cores for each range. Holding it to 0.5 writes a second takes 7 s of work for every honest write (computed) |
| A quota of volume for each sender | The burst that a large value needs is 20 minutes of the attack |

So **no local rule tells an attacker's complete write from an honest one**, and an ordinary put through an honest leader still makes 64 copies for one. Only the range's quota limits those.
What a member can observe is that a sender's records are missing elsewhere.

## The rule

Package `writedebt` has the constants. A member checks its new records against its next anti-entropy partner, which is drawn from all members, and charges the misses to their sender.
A sender in debt needs proof of work, at most 22 bits for a usual record. That bound keeps the worst case of a wrongly charged leader at about half a second for each write.
While any sender is a debtor, members neither send nor accept pushes.

The rule only refuses a write before it is stored, or omits a push. The models in `spec/` already allow any member to miss any write, and none relies on anti-entropy, so we added no model.

The colluders now pay: after four free ones in a configuration, they send four complete writes for each partial one, from the upload that they had before. That is 0.9 records a second.
**That cap is our choice, and no limit of a real attacker.** It lowers the partial writes 12.6 times and all injected records 2.5 times by construction, so every figure with paying colluders holds only at equal upload.
The gain is that price: the former rate of partial writes would cost about 220 kB/s for each slot, which a server has.

One run of the full scenario had no cap, and so the former 2.4 records a second. Its upkeep was 2.3 when calm, in minutes without a copy, and 11.3 in the storm, with 28 replaced slots. The capped runs replaced 33 to 43,
for 11.2 to 13.1. Over the whole run, pushes, fetches and comparisons took 3.0 against 1.7 to 2.2, and 3.5 to 4.1 before any change. One minute of that run had 29 without a single copy, and a lookup p99 of 1,670 ms.

## Measurements

These runs have 102 peers, 10 records for each, a fifth of the lookups and no floods. Cells are means of the whole run, for seeds 1 and 2. The code under test changed between rows, and with it the number of
colluding slots, so differences below 1 are noise.

| Members | Colluders | Pushes and fetches | All upkeep |
|---|---|--:|--:|
| No debts | Do not pay | 2.3, 1.8 | 6.6, 5.7 |
| Debts, with pushes | Do not pay | 2.4 | 8.0 |
| **Debts, no pushes beside a debtor** | Do not pay | 1.2, 0.7 | 5.6, 4.4 |
| Debts, with pushes | Pay | 1.1, 0.7 | 4.8, 3.6 |
| Debts, and each holder withholds a debtor's records (f0c1cdb3) | Pay | 1.2, 1.0 | 5.5, 4.9 |
| **Debts, no pushes beside a debtor** | Pay | 0.7, 0.9 | 4.5, 5.2 |

The gain is about one datagram. It is far from the 4 that a run without `corrupt_transfer` saves. What colluders leave at
a few members now arrives with the next handoff, which took up to 19 s instead of 12.

With the full scenario and no pushes at all (a1d49bd7), the storm cost 15.5, 10.2 and 15.0 against 10.7, 12.8 and 12.7 with them: pruning asked every member about every key.

## Wrong guesses

- **Refusals would stop the spread.** After six minutes, members refused over 80% of the colluders' writes, and the cost was no lower. One member with a new ledger suffices, because its pushes reach all others.
  We found that only because we also ran the attacker that does not pay. Without that run, the changed tactic would have shown a gain that no attacker had a reason to grant.
- **A fixed allowance for each session was harmless.** A record that one member holds was charged 4 times and copied 63 times. Credit now comes from complete writes, and silence repays only 32 bytes a session.
- **The scenario measured the injection.** `derived_fence` sent forgeries, for which members ignored three quarters of the colluders' writes. It now forges under another key.
- **Only the sender is charged.** A client could name a few members, and so put an honest leader into debt. A model tester found three more ways. A leader now sends a client's records to all
  members once, and a helper takes no share from a debtor. Pushes have their own account, because honest members went into debt with them.

## Limits

- A sender may omit a fifth of the members, because as many partners may lie. More lying partners than that put busy leaders into debt.
- Promises are not charged, because leaders send them to 48 members. Writes just before a freeze are settled by the handoff before any session sees them.
- Each new member and each new address has a fresh allowance of 12 KiB.
- After an attack, pushes can stay off for hours. Rare records of failed writes then wait for the next handoff.
