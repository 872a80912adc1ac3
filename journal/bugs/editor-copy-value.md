# An editor's Copy Value cut everything but a string

Found by a model tester, who copied a request's body and got its first 200 bytes.

The adapter answered with the line that the variables pane shows. It now asks the reader for one line with all that `print` follows, and no limit on the texts and
collections in it. A cycle ends in an address, and a line is cut at 4 MiB with `...`.

`TestEditorCopiesAndListsWholeValues` shows it.

Cost: a copy may read megabytes of the stopped process. Not measured.
