package frontend

import (
	"strings"
	"testing"
)

func TestALoginSaysThatItReplacesAnAdministratorsTicket(t *testing.T) {
	s := startShop(t)
	ticket := strings.TrimSpace(s.Do("invite", "--user", "olga", "--role", "look"))
	ada := s.invite("ada", "admin")
	_, stdout, stderr := ada.try("", "login", ticket)
	inOrder(t, stderr+stdout, "replaces an administrator's ticket", "as olga")
	_, _, stderr = ada.try("", "login", ticket)
	equal(t, "the note on a second login", stderr, "")
}
