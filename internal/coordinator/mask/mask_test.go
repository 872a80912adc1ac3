package mask

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestWhichNamesAreMarked(t *testing.T) {
	for name, want := range map[string]bool{
		"token": true, "csrftoken": true, "API_TOKENS": true, "tokenString": true, "X-Api-Key": true, "PGPASSWORD": true, "JWTString": true,
		"cfg.DB.Password": true, `r.Header.Get("Authorization")`: true, "token2": true,
		"tokenizer": false, "TOKENIZER": false, "secretary": false, "key": false, "": false,
	} {
		if defaultWords.mark(name) != want {
			t.Errorf("%q is marked: %v", name, !want)
		}
	}
}

// lines has each line, and what is shown of it, with # for a mask.
var lines = map[string]string{
	`main.config {User: "ada", Password: "a\"b, c", Port: 5432}`:                                    `main.config {User: "ada", Password: #, Port: 5432}`,
	`{Password: "", maxTokens: 4096, Name: "n"}`:                                                    `{Password: "", maxTokens: 4096, Name: "n"}`,
	`{Secret: *main.pair {A: "x", B: ["y","z"]}, Next: "n"}`:                                        `{Secret: *main.pair {A: #, B: [#,#]}, Next: "n"}`,
	`{Secret: []uint8 len: 4, cap: 8, [1,2,3,4], Tokens: []string len: 1, cap: 1, ["t"], N: 1}`:     `{Secret: []uint8 len: 4, cap: 8, [#], Tokens: []string len: 1, cap: 1, [#], N: 1}`,
	`http.Header ["Cookie": ["s=1"], "Accept": ["*/*"]]`:                                            `http.Header ["Cookie": [#], "Accept": ["*/*"]]`,
	`{active, main.key("token"): "t", main.tenantKey: "north"}`:                                     `{active, main.key("token"): #, main.tenantKey: "north"}`,
	`{Inner: {Token: "t"}, Name: "n", Password: "cut sh...`:                                         `{Inner: {Token: #}, Name: "n", Password: #`,
	`"{\"user\":\"ada\",\"password\" : \"p\",\"n\":\"v\"}"`:                                         `"{\"user\":\"ada\",\"password\" : #,\"n\":\"v\"}"`,
	`"/buy?access_token=abc&max_tokens=100&password=123456"`:                                        `"/buy?access_token=#&max_tokens=100&password=#"`,
	`"/in?next=/buy?token=abc"`:                                                                     `"/in?next=/buy?token=#"`,
	`"postgres://ada:p@ss@db:5432/shop"`:                                                            `"postgres://ada:#@db:5432/shop"`,
	`"ada:pw@tcp(db:3306)/shop"`:                                                                    `"ada:#@tcp(db:3306)/shop"`,
	`"GET / HTTP/1.1\r\nCookie: a=1; b=2\r\nHost: h\r\n"`:                                           `"GET / HTTP/1.1\r\nCookie: #\r\nHost: h\r\n"`,
	`[{Name: "cookie", Value: "c"},{Name: "accept", Value: "a"},{key: main.tokenKey {}, val: "t"}]`: `[{Name: "cookie", Value: #},{Name: "accept", Value: "a"},{key: main.tokenKey {}, val: #}]`,
	`"postgres://ada:long1...+9 more"`:                                                              `"postgres://ada:#...+9 more"`,
	`"http://db:54...+9 more"`:                                                                      `"http://db:54...+9 more"`,
	`"secret: s\ndb:\n  password: a b\n  port: 1"`:                                                  `"secret: #\ndb:\n  password: #\n  port: 1"`,
	`"bad {User:ada Password:p Token: Port:1} map[secret:s]"`:                                       `"bad {User:ada Password:# Token: Port:1} map[secret:#]"`,
	`{Name: "x", Value: "Bearer abcdefgh"}`:                                                         `{Name: "x", Value: "Bearer #"}`,
	`"WHERE password = 'a b' AND name = 'ada'"`:                                                     `"WHERE password = '#' AND name = 'ada'"`,
	`{Body: "user=ada&password=cu...`:                                                               `{Body: "user=ada&password=#"`,
	`error(*errors.errorString) "jwt: the token has expired"`:                                       `error(*errors.errorString) "jwt: the token has expired"`,
	`"http://token-service:8080/"`:                                                                  `"http://token-service:8080/"`,
}

func TestOnlyTextUnderAMarkedNameIsMasked(t *testing.T) {
	for line, want := range lines {
		if got := strings.ReplaceAll(defaultWords.line(line, false), api.Masked, "#"); got != want {
			t.Errorf("%s\nis shown as\n%s\nwant\n%s", line, got, want)
		}
	}
}

func FuzzNoWordsChangeNothing(f *testing.F) {
	for line := range lines {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		defaultWords.text(text)
		if got := (Words{}).text(text); got != text {
			t.Errorf("with no words, %q is shown as %q", text, got)
		}
	})
}

func TestEachKindOfReplyIsMaskedInACopy(t *testing.T) {
	const hidden, shown = "hunter2", "visible"
	token := api.Variable{Name: "token", Value: `"hunter2"`}
	rawText := func(name, text string) api.RawValue {
		return api.RawValue{Name: name, Kind: reflect.String, Text: []byte(text)}
	}
	for _, reply := range []any{
		api.Stack{Frames: []api.Frame{{Function: shown, Locals: []api.Variable{token}, Awaits: &api.Outside{Query: "SET password = 'hunter2'"}}}},
		api.Call{Calls: []api.Call{{Frames: []api.Frame{{Function: shown, Locals: []api.Variable{token}}}}}},
		api.Variable{Name: "sessions", Value: shown, Children: []api.Variable{{Name: "byToken", Children: []api.Variable{{Name: `["hunter2"]`, Expr: `byToken["hunter2"]`}}}}},
		api.Variable{Name: "secret", Type: shown, Children: []api.Variable{{Name: "[0]", Type: "uint8", Value: hidden}}},
		api.Variable{Name: shown, Raw: &api.RawValue{Kind: reflect.Map, Parts: []api.RawValue{rawText("", "Cookie"), rawText("", hidden)}}},
		api.HitList{Hits: []api.Hit{{Message: "visible hunter2", Fills: []api.Fill{{Expr: "user", End: 7, Unquoted: true}, {Expr: "u.Token", Start: 8, End: 15, Unquoted: true}}}}},
		api.FleetState{Hit: &api.Hit{Error: "GET /visible?token=hunter2: 500", Returned: []api.Variable{token}, Condition: `token == "hunter2"`}},
		api.BreakpointList{Breakpoints: []api.Breakpoint{{BreakpointSpec: api.BreakpointSpec{Header: "Cookie=a; b=hunter2\nAccept=visible"}}}},
		api.CallList{Calls: []api.LoggedCall{{Operation: "GET /?apiKey=hunter2", Request: `{Password: "hunter2"}`, Reply: `{"jwt":"hunter2","a":"visible"}`}}},
		api.Variable{Name: shown, Children: []api.Variable{{Name: "key", Dynamic: "main.tokenKey"}, {Name: "val", Value: token.Value}}},
		api.Variable{Name: shown, Raw: &api.RawValue{Kind: reflect.Struct, Parts: []api.RawValue{rawText("Name", "cookie"), rawText("Value", hidden)}}},
		api.Hit{Function: shown, Returned: []api.Variable{{Name: "~r0", Result: "token", Value: token.Value}}},
		api.Variable{Value: `"visible hunter2"`, Readable: true, Children: []api.Variable{token}},
		api.RequestList{Requests: []api.Request{{Operation: "GET /visible?token=hunter2"}}},
		api.CopyStep{Was: &token, Output: []api.Output{{Text: "visible\nSet-Cookie: s=hunter2"}}},
	} {
		asText := func(reply any) string { // in which bytes are base64
			return strings.ReplaceAll(string(must.Get(json.Marshal(reply))), "aHVudGVyMg", hidden)
		}
		before := asText(reply)
		if got := asText(defaultWords.Reply("ada", nil, reply)); !strings.Contains(before, hidden) || strings.Contains(got, hidden) || !strings.Contains(got, shown) {
			t.Errorf("%s\nis shown as\n%s", before, got)
		}
		if after := asText(reply); after != before {
			t.Errorf("masking changed what other users are shown, to %s", after)
		}
	}
	values := api.GroupValues{Values: []api.Variable{{Name: "token-service-1", Value: `"x"`}}}
	for expr, want := range map[string]bool{"main.name": false, "main.password": true} {
		if got := defaultWords.Reply("ada", api.EvalGroupRequest{Expr: expr}, values).(api.GroupValues); got.Values[0].Masked != want {
			t.Errorf("%s in a group is shown as %+v", expr, got)
		}
	}
}

func TestChangesOfTheList(t *testing.T) {
	words := must.Get(Words{"pin", "token"}.with(api.MaskChange{Remove: []string{"Token"}, Add: []string{"card_number", "PIN"}}))
	if !slices.Equal(words, Words{"cardnumber", "pin"}) {
		t.Errorf("the list is %q", words)
	}
	for _, change := range []api.MaskChange{{Add: []string{""}}, {Add: []string{"pass*"}}, {Add: []string{"clé_secrète"}}, {Remove: []string{"token"}}} {
		if _, err := words.with(change); err == nil {
			t.Errorf("%+v was accepted", change)
		}
	}
}
