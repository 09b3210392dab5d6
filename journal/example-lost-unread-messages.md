# N23: the example messenger lost unread messages with a lost device

**Found by** a model tester that built a messenger. A message that was saved before `replaceSecret` was never delivered, and no call failed.

**Cause.** That function overwrote the only secret of the old inbox.

**Fix.** A device keeps its old secrets, and receives from their inboxes too. Draining the old inbox once would miss senders that have read the old profile. The secret changes only once its inbox exists.
The example also showed an unavailable presence as "offline", and now says "unknown".

**Cost.** One more listing for each old secret. The thief has that secret too, and can read or remove what is in the old inbox.

**Tests.** `TestUnreadMessagesOutlastNewSecrets` and `TestUnavailablePresenceIsNotOffline` failed before.
