# After an edit, an editor's breakpoint was taken for the one that had had its line

Found by a model tester of the clients. With breakpoints on two lines in a row and a line added above, the first never fired and the second fired twice. Both were verified.

The adapter matched old and new breakpoints by line number alone.

It now keeps the text that they were set in, and finds each one's statement in the new text before it compares. So they also keep their ids and counts.
The statement is taken from the editor's own file, and no longer from the one that `substitutePath` leads to.
If the editor says that a file was edited and the adapter cannot read it, that request's breakpoints are refused. A later request for such a file does not say so, and is taken by the build's numbers.

`TestEditorsBreakpointsStayOnTheirStatementsThroughAnEdit` and `TestEditedFileOnAnotherMachineIsNotVerified` show it.

Cost: that refusal, and parsing the file twice at each edit. Not measured.
