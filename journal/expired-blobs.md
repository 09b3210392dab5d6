# Forgetting expired blobs

**Problem.** Each expired blob left a header of 138 bytes for ever. By calculation, ten messages for each of 2 million installs and day took every range past its cap in 54 days.

A blob has no older version that could return, so dropping it is safe for readers. The difficulty is the handoff: a signer must accept a root without the blob, and a successor must not wait for one that everybody has dropped.
Both see only keys and versions.

| Option | Verdict |
|---|---|
| The expiry in the key | Changes the addresses of stored blobs |
| Fetch the header to learn its expiry | The sources have dropped it |
| **The expiry in the version, in place of the hash** | Built. The key already determines a blob, and a record hash would need 90 zero bits to look like such a version |

A blob becomes *obsolete* half a list interval after its expiry, and is dropped half an interval later, so nobody still needs what another has dropped. Both times follow the measured network time, never the member's own clock.
`spec/blob.pml` has a mutant for each rule. Both advance in steps of four intervals, an hour in production. Otherwise two members' stores would differ whenever a blob had just expired, and most handoffs would lose their fast path of equal roots.

**Result.** One store on virtual time, with 204 blobs an hour that live for 7 days, and a list interval of 6 hours: 1,787,040 written in a year, 34,884 with a value at the end, and never more than 40,188 stored.
That run takes 93 s, so the test keeps a fiftieth of the rate.

I first had members answer the write of an obsolete blob with an error. That broke puts with a past expiry, which used to succeed. They now acknowledge it and store nothing, and a read gives "expired" as before.
The client derives that from the address and the network time, so it says "expired" for a blob that never existed too.

## Tombstones are still not forgotten

Named records keep their headers, at the [cost and rate](tombstones.md) that they had. Their [cap](tombstones.md#a-cap-after-all) ends as a range that refuses new names for ever, and forgetting needs the four changes that are listed there.
What has changed is that an application can avoid them: messages are blobs or entries, an inbox drops its acknowledgements, and a deleted account drops its tombstones.
