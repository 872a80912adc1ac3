# A pause lost an upload that was sent to a virtual address

Found by a model tester of the known bugs. The sender had closed. The receiver got 143,000 of 700,000 bytes, and a reset.

**Cause.** The pause ended only if a closed socket had exactly the receiver's two addresses.

**Fix.** The question is turned round: a pause goes on only if each connection with no room has a sender that is known to be open. Senders are matched by both addresses, then by source address and count of bytes, then by the count alone. Each vouches for one connection.

**Cost.** A closed socket that only happens to have the same count can end a pause.

**Test.** `TestASenderIsJudgedThroughTranslatedAddresses`.
