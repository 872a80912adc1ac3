// Command stock runs parts of the standard library on fixed input.
package main

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/asn1"
	"encoding/csv"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"go/format"
	"io"
	"math/big"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"text/template"
	"time"
)

type order struct {
	ID    int
	Name  string
	Items []int
}

const source = `package p
import "fmt"
// T is a type.
type T[K any] struct{ a, b int; c map[string]K }
func (t *T[K]) f(s ...string) (n int, err error) {
	for i, x := range s { switch { case i > 0x1f && x != "a\n": n += i<<2; default: defer fmt.Println(x[1:], 1.5e3, 'c') } }
	return
}`

func main() {
	debug.SetGCPercent(-1) // an unoptimised build would lose its dead pointers
	runtime.GOMAXPROCS(1)  // so that a sync.Pool gives the same in each run
	_, _ = fmt.Scanln()
	first := order{7, "a <b> \"é\"\n", []int{1, -20, 300}}
	var again order
	var out bytes.Buffer

	text, _ := json.MarshalIndent(first, "", " ")
	_ = json.Unmarshal(text, &again)
	text, _ = xml.Marshal(first)
	_ = xml.Unmarshal(text, &again)
	text, _ = asn1.Marshal(first)
	_, _ = asn1.Unmarshal(text, &again)
	_, _ = csv.NewReader(strings.NewReader("a,\"b \"\"c\"\"\",d\n1,2,3\r\n")).ReadAll()
	_, _ = format.Source([]byte(source))
	regexp.MustCompile(`(?i)^(\w+)@([a-f0-9]{2,4}|x.*?)\.(com|co|org)$`).ReplaceAllString("Kim@beef.org", "$2-$1")
	_ = template.Must(template.New("t").Parse(`{{range $i, $x := .Items}}{{if gt $x 0}}{{$i}}={{printf "%5.2f|%x" 1.5 $x}}{{end}}{{end}}`)).Execute(&out, first)

	packer, _ := flate.NewWriter(&out, flate.DefaultCompression)
	out.Reset()
	_, _ = io.WriteString(packer, source)
	packer.Close()
	_, _ = io.ReadAll(flate.NewReader(&out))
	archive := tar.NewWriter(&out)
	_ = archive.WriteHeader(&tar.Header{Name: "é/quote.txt", Mode: 0o644})
	archive.Close()
	_, _ = tar.NewReader(&out).Next()

	n, _ := new(big.Int).SetString("123456789012345678901234567890123456789", 10)
	fmt.Fprint(&out, new(big.Int).GCD(nil, nil, new(big.Int).Mul(n, n), new(big.Int).Sqrt(n)), new(big.Float).SetInt(n))
	address, _ := url.Parse("https://kim:p%40ss@[::1]:8080/a/../b%20c?x=1&y=%7e#top")
	fmt.Fprint(&out, address.JoinPath("../d"), address.Query(), netip.MustParsePrefix("2001:db8::ff:1.2.3.4/64"))
	moment, _ := time.Parse(time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 -0700")
	length, _ := time.ParseDuration("1h2m3.5s")
	fmt.Fprint(&out, moment.AddDate(1, 2, 3).Add(length), length)
	request, _ := http.ReadRequest(bufio.NewReader(strings.NewReader(
		"POST /q?a=1 HTTP/1.1\r\nhost: shop\r\nCookie: a=b; c=\"d\"\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n")))
	request.Cookies()
	_ = request.Write(&out)
	fmt.Println("ok")
}
