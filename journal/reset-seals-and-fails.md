# N51: a plain reset sealed a range, and could not finish

**Found** by a model tester on real processes, in two forms.

**A merge that a discard had ended.** The lower half kept `MergePrepared`, so the reset widened to both halves with one era, which the list refused at each rerun. Eras are now [per key](reset-widens-loss.md), and a later era of the sibling ends the bond. Such a half could also never split, and now may. Tests: `TestResetOfAHalfEndsAfterADiscardHasEndedItsMerge`, `TestHalfSplitsAfterADiscardHasEndedItsMerge`.

**One peer too few.** The check before the signature asked only whether the registry had refilled. The supervisor now draws a trial sample, and applies the rule of a real draft. The registry's count would not do, since it includes a stopped peer until its lease ends. Anyone may ask, so one sample answers all requests for 5 s. Test: `TestNothingIsSealedWithoutEnoughPeersForANewGroup`.

**Cost.** One sample before the reset of a serving range.
