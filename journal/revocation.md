# Revocations and expiring blobs

## Problem

A thief of an owner key can publish the last sequence of the era. Every put of the owner then fails, and the thief's value
stays for ever. Blobs had the opposite problem: nothing could remove one.

## How a revocation outranks everything

These options were compared on paper.

| Option | Assessment |
|---|---|
| A flag that sorts before the sequence | Changes the encoding of every vote, index entry and digest |
| The last sequence of the current era | The thief's record may already have it, and a reopening would undo it |
| Sequence 2^64 − 1, refused for other kinds | Chosen. Order, votes and state transfer stay as they are |

Members accept only sequences of their own era, so no stored record has that number. Each comparison of eras needed an
exception, which `Record.IsValidInEra` now shares with blobs: both are final, so a reopening cannot have lost a newer version.

A revocation has no value. A pointer to a successor key was tempting, but the thief could sign one too, and the two would
compete by their hashes. Without a value, a name has one possible revocation, whoever signs it.

## The expiry of a blob

As a field outside the address, the expiry would give a blob several versions, and one copy would no longer prove it. In
the address, it leaves existing blobs their keys and their cheap reads. A blob with an expiry takes the path of a value,
because the reader's clock must not decide that it is live.
