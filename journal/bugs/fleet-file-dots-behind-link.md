# `..` in a fleet file led to the wrong folder behind a symbolic link

Found by a model tester. With the file's folder reached through a link, `command: [../run]` and `dir: ..` named the link's parent, where the kernel takes the parent of its target.

`filepath.Abs` and `filepath.Join` drop a `..` together with the name before it, without a look at the disk.

Now links are resolved before each `..`, in the file's own path too. Other paths keep their spelling, so a link that is pointed at a new release is still followed at a restart.

`TestDotsLeadWhereTheKernelTakesThem` shows it.
