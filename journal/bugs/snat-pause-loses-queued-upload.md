# A pause lost an upload whose source address was translated

Found by a model tester of the known bugs. The receiver had yet to accept, and got 127,000 of 409,600 bytes.

**Cause.** The closed sender was sought by its address.

**Fix.** As for [dnat-pause-loses-accepted-upload](dnat-pause-loses-accepted-upload.md).

**Cost.** The same.

**Test.** `TestASenderIsJudgedThroughTranslatedAddresses`.
