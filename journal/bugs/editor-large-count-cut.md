# An editor that asked for more than 10,000 elements got 10,000

Found by a model tester of the clients. Nothing said that the page had been cut. Reading the protocol's specification also showed that `start` and `count`
were ignored for a frame's variables and a struct's fields.

A page is now whole, or refused if it would have more than 1,048,576 elements, and every listing honours `start` and `count`.

`TestEditorCopiesAndListsWholeValues` shows it.

Cost: the adapter answers nothing else while it reads a long page. Not measured.
