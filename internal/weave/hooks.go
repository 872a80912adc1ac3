package weave

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"lull.example/lull/internal/token/abi"
)

// A plan is all that is done to one package.
type plan struct {
	added []string // files of the folder "added"
	hooks []hook
}

// planFor returns the plan for the package with these source files, if it has one.
func planFor(importPath string, files []string) (plan, bool) {
	has := func(prefix string) bool {
		return slices.ContainsFunc(files, func(f string) bool { return strings.HasPrefix(filepath.Base(f), prefix) })
	}
	switch importPath {
	case "runtime":
		return runtimePlan, true
	case "net":
		return netPlan, true
	case "net/http":
		if has("h2_bundle.") { // until Go 1.26
			return httpPlan.with(http2Hooks("http2")...), true
		}
		return httpPlan.with(hook{in: "Server.serveHTTP2Conn", at: entry, code: "$2 = lullHandler{$2}"}), true
	case "net/http/internal/http2":
		return http2Plan, true
	case "golang.org/x/net/http2":
		return xnetPlan, !has("transport_wrap.") // from Go 1.27 it only wraps net/http
	case "golang.org/x/net/http2/hpack", "vendor/golang.org/x/net/http2/hpack":
		return hpackPlan, true
	case "google.golang.org/grpc":
		return grpcPlan, true
	case "google.golang.org/grpc/internal/transport":
		return grpcTransportPlan, true
	}
	return plan{}, false
}

func (p plan) with(more ...hook) plan {
	return plan{added: p.added, hooks: slices.Concat(p.hooks, more)}
}

// shelter is for library functions with channels or goroutines of their own. Mind
// where a defer goes: the compiler makes all of a function's defers slow once their
// number times that of its returns passes 15.
const shelter = "lullShelter(); defer lullUnshelter()"

var runtimePlan = plan{
	added: []string{"runtime_calls.go", "runtime_goroutines.go"},
	hooks: []hook{
		{in: "g", at: afterField("goid"), code: "lull LullG"}, // these two are in lines of the cache that are hot anyway
		{in: "g", at: afterField("bubble"), code: "lullCarried *LullCall"},
		{in: "allgadd", at: entry, code: "$0.lull.Record = lullNewRecord()"},
		{in: "allgadd", at: before("append"), code: "$0.lull.Record.Index = uint32(len(allgs))"},
		{in: "newproc1", at: before("gostartcallfn"), code: "lullInherit(newg, $1)"},
		{in: "gdestroy", at: before("dropg"), code: "lullExit($0)"},
		{in: "hchan", at: afterField("elemsize"), code: "lullSenders uint16"},
		{in: "chansend", at: entry, code: "if lullWatched() { lullSending($0) }"},
		{in: "chanrecv", at: returns, code: "if $last && lullWatched() { lullReceived($0) }"},
		{in: "selectgo", at: entry, code: "if $3 > 0 && lullWatched() { lullSelecting($0, $3) }"},
		{in: "selectgo", at: returns, code: "if $last && lullWatched() { lullReceived(lullCase($0, $first)) }"},
		{in: "notifyListWait", at: entry, code: "if lullWatched() { lullHandedWork() }"},
		{in: "sync_runtime_SemacquireWaitGroup", at: before("semacquire1"), code: "getg().lull.Record.Joins++"},
		{in: "sync_runtime_SemacquireWaitGroup", at: after("semacquire1"), code: "getg().lull.Record.Joins++"},
	},
}

var netPlan = plan{
	added: []string{"net.go"},
	hooks: []hook{{in: "netFD.accept", at: returns, code: "lullAccepted($first)"}},
}

var httpPlan = plan{
	added: []string{"client.go", "server.go", "http.go", "http2.go"},
	hooks: []hook{
		{in: "serverHandler.ServeHTTP", at: entry, code: "defer lullServed(lullServeOn($0, $1))"},
		{in: "conn", at: lastField, code: "lull lullToken"},
		{in: "conn.readRequest", at: entry, code: "$recv.lull = lullCutToken($recv.bufr)"},
		{in: "chunkWriter.Write", at: entry, code: "lullHold()"},
		{in: "Transport.RoundTrip", at: entry, code: shelter},
		{in: "connReader.startBackgroundRead", at: entry, code: shelter},
		{in: "transportRequest", at: lastField, code: "lull lullCall"},
		{in: "persistConn.writeLoop", at: before("write"), code: "lullCarry(wr.req)"},
		{in: "Request.write", at: before("newTransferWriter"), code: "lullWriteToken($0)"},
		{in: "persistConn.roundTrip", at: entry, code: "defer lullAnswered($0.lull.begin($0.Context(), nil), $0, &$result)"},
		{in: "bodyEOFSignal", at: lastField, code: "lull *lullCall"},
		{in: "bodyEOFSignal.Read", at: entry, code: "if $recv.lull != nil { defer lullEnd($recv.lull.resume()) }"},
	},
}

// http2Hooks fit each copy of HTTP/2. The one bundled in net/http prefixes its names.
func http2Hooks(prefix string) []hook {
	return []hook{
		{in: prefix + "clientStream", at: lastField, code: "lull lullCall"},
		{in: prefix + "ClientConn.*", at: after(prefix + "clientStream"), code: "defer lullEnd($lhs.lull.begin($lhs.ctx, nil))"},
		{in: prefix + "clientStream.encodeAndWriteHeaders", at: before("writeHeaders"), code: "$recv.lull.writeToken(cc.writeHeader); hdrs = cc.hbuf.Bytes()"},
		{in: prefix + "transportResponseBody.Read", at: entry, code: "defer lullEnd($recv.cs.lull.resume())"},
		{in: prefix + "responseWriterState.writeChunk", at: entry, code: "lullHold()"},
	}
}

var http2Plan = plan{added: []string{"client.go", "http2.go"}, hooks: http2Hooks("")}

var xnetPlan = plan{
	added: []string{"client.go", "http2.go", "xnet_http2.go"},
	hooks: append(http2Hooks(""), hook{in: "serverConn.runHandler", at: entry, code: "defer lullServed(lullServe($1))"}),
}

var hpackPlan = plan{
	added: []string{"hpack.go"},
	hooks: []hook{{
		in: "Decoder", at: lastField, code: fmt.Sprintf("lull lullAside; lullText [%d]byte", abi.LullTextLen),
	}, {
		in: "Decoder.Close", at: entry, code: "$recv.lull.endBlock()",
	}, {
		in: "Encoder.WriteField", at: before("searchTable"),
		code: fmt.Sprintf("if len($0.Value) == %d && $0.Name == %q { return $recv.lullWrite($0) }", abi.LullTextLen, abi.LullField),
	}, {
		in: "Decoder.parseHeaderFieldRepr", at: entry,
		code: fmt.Sprintf("if $recv.lullIsNext(%[1]q, %[2]d) { return $recv.lullRead(%[1]q, %[2]d) }", abi.LullField, abi.LullTextLen),
	}},
}

var grpcPlan = plan{
	added: []string{"client.go", "grpc.go"},
	hooks: []hook{
		{in: "invoke", at: entry, code: "defer lullEnd(lullBegin($0, nil))"},
		{in: "newClientStream", at: entry, code: "if $1 != unaryStreamDesc && !lullSheltered() { return lullNewStream($0, $1, $2, $3, $4) }"},
		{in: "clientStream", at: lastField, code: "lull *lullStream"},
		{in: "clientStream.withRetry", at: entry, code: "if $recv.desc != unaryStreamDesc && $recv.lullOutside() { return $recv.lullWithRetry($0, $1) }"},
		{in: "clientStream.SendMsg", at: entry, code: "$recv.lullSend()"},
		// Only a stream worker outlives its request.
		{in: "Server.handleStream", at: entry, code: "if $1.LullServe() && $recv.opts.numServerWorkers > 0 { defer lullServed(true) }"},
		{in: "serverStream.RecvMsg", at: returns, code: "lullReadMessage()"},
	},
}

var grpcTransportPlan = plan{
	added: []string{"client.go", "server.go", "grpc_transport.go"},
	hooks: []hook{
		{in: "http2Client.createHeaderFields", at: before("make"), code: "hfLen++"},
		{in: "ClientStream", at: lastField, code: "lull lullText"},
		{in: "http2Client.NewStream", at: after("newStream"), code: "headerFields = lullAddToken(headerFields, &$lhs.lull)"},
		{in: "NewServerTransport", at: entry, code: shelter},
		{in: "http2Server.HandleStreams", at: entry, code: shelter + "; $recv.framer.fr.ReadMetaHeaders.LullSetTokensAside()"},
		{in: "serverHandlerTransport.HandleStreams", at: entry, code: shelter},
		{in: "ServerStream", at: lastField, code: "lull *lullContext"},
		{in: "http2Server.operateHeaders", at: after("ServerStream"), code: "$1.Fields = $lhs.lullTakeToken($recv.framer.fr.ReadMetaHeaders, $1.Fields)"},
		{in: "ServerStream.Write", at: entry, code: "$recv.lullHold()"},
		{in: "ServerStream.WriteStatus", at: entry, code: "$recv.lullHold()"},
	},
}
