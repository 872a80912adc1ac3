// A Node service with stock OpenTelemetry. It passes each job to the address that the request names, and prints its own.
const { NodeTracerProvider } = require("@opentelemetry/sdk-trace-node");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");

new NodeTracerProvider().register();
new HttpInstrumentation().enable();

const http = require("node:http");

/**
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 */
function pass(request, response) {
  const { search, searchParams } = new URL(request.url ?? "", "http://node");
  if (!searchParams.get("to")) {
    response.end();
    return;
  }
  const call = http.get(`http://${searchParams.get("to")}/${search}`, (answer) => answer.pipe(response.writeHead(answer.statusCode ?? 502)));
  call.on("error", (error) => response.writeHead(502).end(error.message));
}

const server = http.createServer(pass).listen(0, "127.0.0.1", () => {
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  console.log(`127.0.0.1:${port}`);
});
