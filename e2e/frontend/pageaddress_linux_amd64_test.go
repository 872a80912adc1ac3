package frontend

import (
	"fmt"
	"testing"
)

func TestThePagesAddressNamesAStopThatItWasHiddenFor(t *testing.T) {
	s := startShop(t)
	b := openBrowser(t)
	b.logIn(s.user, "stop", "olga", "look")
	s.Do("break", "pricing", fmt.Sprint("shop.go:", quoteLine-1))
	price := s.order(1)
	first := s.Wait()
	b.shows("#variables", "quantity = 1")
	inOrder(t, evaluate[string](b, "location.hash"), first.ID)
	b.run(`Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	s.Do("continue")
	price()
	price = s.order(2)
	second := s.Wait()
	s.Do("next")
	s.Do("next")
	b.run("delete document.hidden")
	b.shows("#variables", "cents = 15")
	inOrder(t, evaluate[string](b, "location.hash"), second.ID)
	s.Do("continue")
	price()
}
