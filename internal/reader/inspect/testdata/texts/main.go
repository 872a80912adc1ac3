// Texts has long text whose characters take several bytes each.
package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

type review struct{ text string }

//go:noinline
func publish(_ context.Context, text string, bytes []byte, whole review, err error) {
	fmt.Println(len(text), len(bytes), len(whole.text), err == nil) // @stop
}

func main() {
	var padding int
	fmt.Scanln(&padding) //nolint:errcheck // none is as good
	text := strings.Repeat("a", padding) + strings.Repeat("😀", 2000)
	publish(context.Background(), text, []byte(text), review{text}, errors.New(text))
}
