# A list that several devices update

Pollen has no compare-and-swap, so we measured which client-side methods keep every update. At d1df40b, three device processes appended to one list within 10 ms
of each other, four times a second, against 16 real peers on loopback. The figures sum runs without faults, with killed writers and with restarting peers.

| Method | Lost updates | Duplicate entries |
|---|--:|--:|
| `Get`, then `Put` | 116 of 391 | 0 |
| HTTP `If-Match` | 107 of 503 | 0 |
| Next sequence, `Publish`, and retry when superseded | 103 of 381 | 141 |
| `Publish` at the read sequence plus 1, and retry | 0 of 394; 1 of 397 with 64 peers | 170 |
| One name for each device | 0 of 527 | 0 |

The fourth method looks like compare-and-swap, but a write that is reported as superseded may still be read, so its retry duplicates the entry. A real
compare-and-swap, whose conflict means "no effect", was not built. It [exists now](conditional-write-api.md).
