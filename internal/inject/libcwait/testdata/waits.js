// As waits.py, for Node.
const ms = Number(process.argv[2]);
const waits = {
  setTimeout: () => new Promise((resolve) => setTimeout(resolve, ms + 2)), // Node rounds to milliseconds
  atomics: async () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms),
};
console.log("count", Object.keys(waits).length);
for (const [name, wait] of Object.entries(waits)) {
  const began = process.hrtime.bigint();
  console.log("start", name, String(process.pid));
  wait().then(() => console.log("done", name, String(process.hrtime.bigint() - began)));
}
