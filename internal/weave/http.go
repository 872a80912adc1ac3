package weave

import (
	"fmt"

	"lull.example/lull/internal/token/abi"
)

var textprotoPlan = plan{
	transport: "HTTP",
	added:     []string{"textproto.go"},
	hooks: []hook{
		{in: "Reader", at: lastField, code: "lull lullAside"},
		{in: "readMIMEHeader", at: after("readContinuedLineSlice"), code: "if $0.lull.takes(&$lhs) { continue }"},
	},
}

// http2Package is net/http's HTTP/2, from Go 1.27.
const http2Package = "net/http/internal/http2"

func httpPlan(files fileSet) plan {
	const serve = "defer LullServed($0, LullServe($1))"
	if files.has("http2server.") || files.has("omithttp2server.") { // from Go 1.28, every protocol goes this way
		p := http1Plan.with(hook{in: "Server.serveHTTP", at: entry, code: serve})
		if files.has("http2server.") || files.has("http2client.") {
			p.imports = http2Package
		}
		return p
	}
	p := http1Plan.with(hook{in: "serverHandler.ServeHTTP", at: entry, code: serve})
	switch {
	case files.has("omithttp2."):
		return p
	case files.has("h2_bundle."): // until Go 1.26
		return p.with(http2Hooks("http2")...)
	}
	p.imports = http2Package
	return p.with(hook{in: "Server.serveHTTP2Conn", at: entry, code: "$2 = lullHandler{$2}"})
}

var http1Plan = plan{
	transport: "HTTP",
	added:     []string{"client.go", "server.go", "headers.go", "http.go", "http_calllog.go", "http_status.go", "http2.go"},
	hooks: []hook{
		{in: "*", at: before("parseRequestLine"), code: "lullSetTokenAside(tp)"},
		{in: "*", at: before("readTransfer").beside("parseRequestLine"), code: "lullHear(tp, req.Header)"},
		{in: "HandlerFunc.ServeHTTP", at: entry, code: actForRequest},
		{in: "ServeMux.ServeHTTP", at: entry, code: actForRequest},
		{in: "timeoutHandler.ServeHTTP", at: insteadOf("h.handler.ServeHTTP"), code: actForRequest + "; h.handler.ServeHTTP"},
		{in: "response.Hijack", at: entry, code: "lullHijack($recv.req)"},
		{in: "chunkWriter.Write", at: entry, code: "lullHold()"},
		{in: "chunkWriter.flush", at: entry, code: "lullHold()"}, // which may send a whole reply that has no body
		{in: "connReader.startBackgroundRead", at: entry, code: shelter},

		{in: "Transport.RoundTrip", at: entry, code: "if lullLog := LullStartLog($0); lullLog != 0 { return LullLogTrip(lullLog, $recv, $0) }"},
		{in: "Transport.RoundTrip", at: entry, code: shelter},
		{in: "transportRequest", at: lastField, code: "lull lullTrip; lullBody *bodyEOFSignal"},
		{in: "persistConn", at: lastField, code: "lull lullConn"},
		{in: "Transport.dialConn", at: before("NewReaderSize"), code: "pconn.lull.isSocket = lullIsSocket(pconn.conn)"},
		{in: "persistConn.roundTrip", at: entry, code: "defer lullAnswered($0.lull.begin($0.Request), $recv, $0, &$result); $0.lull.describe($0.Header, $0.URL.Host, $0.URL.RawQuery)"},
		{in: "persistConn.readLoop", at: after("bodyEOFSignal"), code: "rc.treq.lullBody = $lhs"},
		{in: "persistConn.writeLoop", at: before("write"), code: "$recv.lull.carry(wr.req)"},
		{in: "Request.write", at: before("newTransferWriter"), code: "lullCarried := lullCarriedTrip(); lullHeader := lullCarried.writeToken($0, $recv.Header)"},
		{in: "Request.write", at: before("writeBody"), code: "lullCarried.uploading().BeginRead()"},
		{in: "Request.write", at: after("writeBody"), code: "lullCarried.uploading().EndRead()"},
		{in: "transferWriter.doBodyCopy", at: entry, code: "$0 = lullWatchedWriter($0)"},
		{in: "body.Read", at: entry, code: proveUpload},
		{in: "Request.write", at: insteadOf("r.Header.writeSubset"), code: "lullHeader.writeSubset"},
		{in: "persistConn.closeLocked", at: entry, code: "$recv.lull.body.close()"},
		{in: "bodyEOFSignal", at: lastField, code: "lull lullCall"},
		{in: "bodyEOFSignal.Read", at: entry, code: "defer lullEnd($recv.lull.resume())"},
		{in: "bodyEOFSignal.condfn", at: entry, code: "$recv.lull.close()"},
		{in: "bodyEOFSignal.Close", at: entry, code: "$recv.lull.close()"},
	},
}

// actForRequest is for a ServeHTTP, which runs a request's handler on whichever goroutine middleware has chosen.
const actForRequest = "if in := lullActsFor($1); in != nil { defer lullActed(lullAct(in)) }"

// http2Hooks fit each copy of HTTP/2. The one bundled in net/http prefixes its names.
func http2Hooks(prefix string) []hook {
	const decoder = "$recv.framer.ReadMetaHeaders"
	return append(http2Handlers(prefix), []hook{
		{in: prefix + "stream", at: lastField, code: "lull lullText; lullRemoved [][2]string"},
		{in: prefix + "serverConn.readFrames", at: entry, code: decoder + ".LullSetTokensAside()"},
		{in: prefix + "serverConn.processHeaders", at: after("newStream"), code: "copy($lhs.lull[:], " + decoder + ".LullToken())"},
		{in: prefix + "serverConn.processHeaders", at: after("newStream"), code: "for _, field := range $0.Fields { if lullIsRemoved(field.Name) { $lhs.lullRemoved = append($lhs.lullRemoved, [2]string{field.Name, field.Value}) } }"},
		{in: prefix + "requestBody", at: behindType, code: "func (b *" + prefix + "requestBody) LullRemoved() [][2]string { return b.stream.lullRemoved }"},
		{in: prefix + "requestBody.Read", at: entry, code: proveUpload},
		{in: prefix + "serverConn.runHandler", at: entry, code: "$0.rws.stream.lull.hear()"},
		{in: prefix + "responseWriterState.writeChunk", at: entry, code: "lullHold()"},

		{in: prefix + "clientStream", at: lastField, code: "lull lullCall; lullUpload *lullUpload"},
		{in: prefix + "ClientConn", at: lastField, code: "lull lullWriter"},
		{in: prefix + "ClientConn.readLoop", at: entry, code: shelter},
		{in: prefix + "ClientConn.*", at: after(prefix + "clientStream"), code: "defer lullOpened($lhs.lull.open($lhs.ctx, $lhs.reqBodyContentLength < 0), &$lhs.lullUpload); " +
			"$lhs.lullUpload = lullNewUpload(); $lhs.lull.describe($0.Header, $0.URL.Host, $0.URL.RawQuery)"},
		{in: prefix + "clientStream.writeRequestBody", at: afterEach("body = cs.reqBody"), code: "body = lullWatched(body, $recv.lullUpload)"},
		{in: prefix + "clientStream.encodeAndWriteHeaders", at: after("Lock"), code: "cc.lull.begin(&$recv.lull, $0.Header)"},
		{in: prefix + "clientStream.encodeAndWriteHeaders", at: before("writeHeaders"), code: "cc.lull.end(cc.henc, cc.peerMaxHeaderListSize); hdrs = cc.hbuf.Bytes()"},
		{in: prefix + "ClientConn.writeHeader", at: entry, code: "if $recv.lull.replaces($0, $1) { return }"},
		{in: prefix + "transportResponseBody.Read", at: entry, code: proveUpload + "; defer lullEnd($recv.cs.lull.resume())"},
		{in: prefix + "clientStream.cleanupWriteRequest", at: entry, code: "$recv.lull.close()"},
	}...)
}

var http2Plan = plan{transport: "HTTP/2", added: []string{"client.go", "headers.go", "http2.go"}, hooks: http2Hooks("")}

var xnetPlan = plan{
	transport: "golang.org/x/net's HTTP/2",
	added:     []string{"client.go", "headers.go", "http2.go", "xnet_http2.go"},
	hooks: append(http2Hooks(""),
		hook{in: "serverConn.runHandler", at: entry, code: "defer lullServed(lullServe($1))"},
		hook{in: "serverConn.runHandler", at: after("handler"), code: "lullCheckStatus($0)"},
		hook{in: "Transport.RoundTrip", at: entry, code: "if lullLog := lullStartTrip($0); lullLog != 0 { return lullLogTrip(lullLog, $recv, $0) }"},
	),
}

var hpackPlan = plan{
	transport: "HTTP/2 and gRPC",
	added:     []string{"hpack.go"},
	hooks: []hook{{
		in: "Decoder", at: lastField, code: fmt.Sprintf("lull lullAside; lullText [%d]byte", abi.LullTextLen),
	}, {
		in: "Decoder.Close", at: entry, code: "$recv.lull.endBlock()",
	}, {
		in: "Encoder.WriteField", at: before("searchTable"),
		code: fmt.Sprintf("if $0.Sensitive && (len($0.Value) == %d && $0.Name == %q || $0.Name == %q && lullIsList($0.Value, %q, %d)) { return $recv.lullWrite($0) }",
			abi.LullTextLen, abi.LullField, abi.LullStateField, abi.LullStateKey, abi.LullMemberLen),
	}, {
		in: "Decoder.parseHeaderFieldRepr", at: entry,
		code: fmt.Sprintf("if $recv.lullIsNext(%[1]q, %[2]d) { return $recv.lullRead(%[1]q, %[2]d) }", abi.LullField, abi.LullTextLen),
	}, {
		in: "Decoder.parseHeaderFieldRepr", at: entry, code: fmt.Sprintf("$recv.lull.inOwnList = $recv.lullIsOwnList(%q)", abi.LullStateField),
	}, {
		in: "Decoder.callEmit", at: entry, code: fmt.Sprintf("if $recv.lull.inOwnList && $recv.lullTakeMember(&$0, %q) { return nil }", abi.LullStateKey),
	}},
}
