# Slots per peer

## Question

Fewer groups put more reads into each shared round, and need fewer heartbeats and epochs. But their ranges are larger, so each copy takes longer, and their leaders are busier.
Does a ring with 1, 0.5 or 0.25 slots for each peer get through the storm best on one-core machines? One machine with 32 cores cannot say: its datagrams cost a fifth, and none of its cores is saturated while others idle.

The load of a group depends only on the slots per peer, so 2,000 peers on 40 machines are enough for each of the three rings.
