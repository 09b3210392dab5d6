# A device that was revoked after a restore still wrote (N8)

**Found by** a model tester of field reports, on real processes: the laptop's put was saved after its revocation, new processes returned it, and an honest device's put was superseded.

**Cause.** The restore kept the era, so the revocation got a generation below the one for which the laptop held a certificate. Members and readers trust a generation above that of their control record.

**Fix.** A rollback [begins an era](two-era-numbers.md), so the next control record outranks every lost generation. Until then devices write in revision 0, which counts only if the control record lists them.

**Cost.** Such a record has a further field, `certificate.generation`. The design entry has what stays open.

**Tests.** `TestRevocationAfterARollbackOutranksTheLostGenerations` fails without the new era, and if the control record covers the names of earlier eras. `TestCertificateOfAnEarlierEraSignsOnlyRevisionZero` and a
JavaScript test check the format. The tester's script and its control pass.
