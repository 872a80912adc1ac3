# A stall of the coordinator removed the breakpoints of living prompts

Found by a model tester of the clients. After the coordinator had been stopped for 9 s, a prompt's breakpoint was gone, nothing said so, and its `continue` waited for ever.

On waking, the coordinator looked for silent sessions before any could call, and took its own stall for their silence.

If it has not looked for 3 s, it now gives every session its 8 s afresh. A prompt that really was out of touch, by Ctrl-Z or a lost link, still loses its breakpoints. It now
names them when it is back, and stops waiting if none is left. The audit log has each such removal.

`TestOwnStallIsNotASessionsSilence` and `TestPromptThatWasOutOfTouchSaysWhatItLost` show it.

Cost: a prompt that died around a stall keeps its breakpoints and its hold for up to 8 s after that.
