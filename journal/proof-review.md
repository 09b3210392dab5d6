# Review of the proof in a promise

**Problem.** A [promise](promises.md) proves knowledge of the owner's signature. That was to stay only if a review by someone else found it to be the published construction.
The alternative was a second owner signature. The reviewer is a model that wrote none of the code, and read `internal/identity/proof.go` and `internal/record/promise.go` at db025cf.

**Decision.** Keep it. No defect was found.

## Sources

The paper of Galindo and Garcia (AfricaCrypt 2009) was not available. These were opened instead:

| Source | What it gave |
|---|---|
| The module `gg` of the Rust crate [`ibs`](https://docs.rs/ibs), whole; and a public specification of the scheme over Ed25519, "TF5 Identity-Based Signature Protocol Specification" | The same equations, from two unrelated implementers |
| The [abstract](https://www.semanticscholar.org/paper/A-Lightweight-Identity-Based-Signature-Scheme-Galindo-Garcia/eecbe368d19cea86235f3ca5a23a0e0752e33278) of Galindo and Garcia | The claim: unforgeable under chosen messages and identities, from discrete logarithms, with random oracles |
| The [abstract](https://cupdf.com/document/galindo-garcia-identity-based-signature-improved-indian-institute.html) of Chatterjee and Kamath, "Galindo-Garcia Identity-Based Signature, Improved" (2013) | The original argument was flawed and has been fixed. It loses a factor of q^6 for q hash queries, or q^3 if one hash is made to depend on the other |

So the reduction is too loose to give a security level for this curve. None of these sources mentions an attack.

## The construction

| | Published | Pollen |
|---|---|---|
| Key of an identity | `y = r + z·H(g^r, id)` | The signature's `S = r + a·SHA-512(R, A, M)`, with `M` as the identity |
| Signature | `g^a`, `g^r`, and `b = a + y·d` | The same |
| Challenge `d` | `G(id, g^a, message)` | Also covers `R`, `A`, the role and the derived key, so it depends on the first hash |
| Nonce | Random | A hash of `S`, the salt and every input of the challenge |
| Group | Prime order | Cofactor 8, which verification clears (ZIP 215) |

## Checked

A scratch implementation in Python, with plain integers and the published equation, reproduces all six vectors byte for byte, with their keys. It then made 1,030 cases. Go agrees with it
on each: alone, in batches of 6 and 71, with and without expanded keys, and with an empty and a filled cache.

| Cases | Count | Result |
|---|--:|---|
| Ordinary proofs; every combination of torsion in `A`, `R` and the commitment | 20; 512 | Valid |
| Each of the 14 encodings of a small-order point as `R`, as the commitment, and as `A` | 42 | Valid. The first needs the owner's key, and the second `S`. Anyone can sign for the third, which clients and forwarders refuse as for a record |
| A small-order `R` and commitment with a zero response | 196 | Invalid |
| Another role or message; a signature as a proof; the `S` of another message; an unreduced scalar; added torsion; no point | 140 | Invalid |
| The keys `A + T`, `A + x·B` and `−A`; an `R` that cancels `A`; an `R` chosen after the challenge | 100 | Invalid |

By reading:

- **No proof reveals `S`.** Equal nonces imply equal challenges, whatever the salts. A promise cannot become a fence without `S`. Its holder can always derive both, which the guarantees state.
- **Proofs and signatures do not mix.** Their domains differ, and so do the lengths of the inputs to their cache digests: 32 bytes against at least 96.
- **Malleability changes no version, key or Merkle root,** which cover only the header. That has a price: members cannot tell two fences of one record apart in a transfer, which [was a bug](attacks-on-writes.md).

## Not checked

The proofs of security, side channels, faults during the deterministic signing, and the two curve libraries. A model's review is no cryptographic audit.
