package dap

import "testing"

func TestFileURIsAndPathsConvertBothWays(t *testing.T) {
	for uri, path := range map[string]string{
		"file:///home/ada/shop.go":         "/home/ada/shop.go",
		"file:///my%20code/100%25/a%23.go": "/my code/100%/a#.go",
		"file:///caf%C3%A9/shop.go":        "/café/shop.go",
		"file:///C:/code/shop.go":          "C:/code/shop.go",
		"file://server/share/shop.go":      "//server/share/shop.go",
	} {
		if uriPaths.parse(uri) != path || uriPaths.format(path) != uri {
			t.Errorf("%s gave %s, and %s gave %s", uri, uriPaths.parse(uri), path, uriPaths.format(path))
		}
		if plainPaths.parse(uri) != uri || plainPaths.format(path) != path {
			t.Errorf("%s was converted for an editor that uses paths", uri)
		}
	}
}

func TestOtherFormsOfAnEditorsNamesAreUnderstood(t *testing.T) {
	for name, path := range map[string]string{
		"file:/code/shop.go":            "/code/shop.go",
		"file://localhost/code/shop.go": "/code/shop.go",
		"file:///c%3A/code/shop.go":     "c:/code/shop.go",
		"/code/100%/shop.go":            "/code/100%/shop.go",
		"dap-src://1/2/shop.go":         "dap-src://1/2/shop.go",
	} {
		if uriPaths.parse(name) != path {
			t.Errorf("%s gave %s, want %s", name, uriPaths.parse(name), path)
		}
	}
}
