package trust

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestLimitsSurviveTheCertificateAndItsRenewal(t *testing.T) {
	authority := filepath.Join(t.TempDir(), "authority")
	must(t, Init(authority, []string{"127.0.0.1:1"}))
	h, dir := Holder{Name: "a@b", Role: Client, Tables: []string{`a&read-only=1\,#% é/*`, "b"}}, t.TempDir()
	must(t, IssueTo(authority, h, time.Minute, dir))
	must(t, IssueTo(authority, h, time.Hour, dir))
	for _, other := range []Holder{{Role: Client}, {Name: h.Name, Role: Client}, {Name: "other", Role: Client, Tables: h.Tables}} {
		if IssueTo(authority, other, time.Hour, dir) == nil {
			t.Errorf("the folder was renewed as %s", other.Describe())
		}
	}
	folder, err := Load(dir)
	must(t, err)
	if !reflect.DeepEqual(folder.Holder, h) || time.Until(folder.Expires).Round(time.Hour) != time.Hour {
		t.Errorf("got %s until %v", folder.Describe(), folder.Expires)
	}
}

func TestNoReleaseOverlooksALimit(t *testing.T) {
	for _, h := range []Holder{{Role: Monitor}, {Role: Client, ReadOnly: true}, {Role: Client, Tables: []string{"*"}}} {
		cert := h.template()
		if unit := cert.Subject.OrganizationalUnit[0]; slices.Contains([]string{"client", "operator", "node"}, unit) {
			t.Errorf("the third release takes %s for any %s", h.Describe(), unit)
		}
		if h.limited() {
			cert.URIs[0].RawQuery += "&zones=a"
			if got := HolderOf(cert); got.Role != "" {
				t.Errorf("with an unknown limit, got %s", got.Describe())
			}
		}
	}
}

func TestBadHoldersAreRefused(t *testing.T) {
	for _, h := range []Holder{
		{Role: Operator, ReadOnly: true}, {Role: Monitor, Tables: []string{"a"}}, {Role: Node, Coordinator: true}, {Role: Client, Name: SharedName},
		{Role: Client, Name: "client"}, {Role: Client, Name: "a b"}, {Role: Client, Name: "a\n"}, {Role: Client, Name: strings.Repeat("a", 65)},
		{Role: Client, Tables: []string{""}}, {Role: Client, Tables: slices.Repeat([]string{"a"}, maxGlobs+1)},
	} {
		if h.Check() == nil {
			t.Errorf("%s pass", h.Describe())
		}
	}
}

func TestANewScopeIsNoWiderThanItLooksAndAnOldOneIsRenewed(t *testing.T) {
	dir := newAuthority(t)
	for pattern, want := range map[string]bool{
		`t[1]`: false, `a/*,b/*`: false, `why?`: false, `a\b`: false, `a\\[1]`: false,
		`t\[1\]`: true, `a/*`: true, `a\,b\?\*\\`: true,
	} {
		if err := IssueTo(dir, Holder{Role: Client, Tables: []string{pattern}}, DefaultLifetime, t.TempDir()); (err == nil) != want {
			t.Errorf("%s: %v", pattern, err)
		}
	}
	authority, err := loadAuthority(dir)
	must(t, err)
	cfg, err := readConfig(dir)
	must(t, err)
	old, folder := Holder{Role: Client, Name: "old", Tables: []string{"t[0-9]", "a&read-only=1,#% é/*"}}, t.TempDir()
	must(t, writeFolder(folder, &authority, old, DefaultLifetime, cfg))
	must(t, IssueTo(dir, old, DefaultLifetime, folder))
}

func TestTheAuthoritysFolderCanTakeANewName(t *testing.T) {
	dir := newAuthority(t)
	must(t, IssueTo(dir, Holder{Role: Operator, Name: "root-2"}, DefaultLifetime, dir))
	folder, err := Load(dir)
	if must(t, err); len(folder.Names()) != 1 || !folder.Vouches(folder.Vouch(), "root-2") {
		t.Errorf("the folder has the names %q, or no voucher", folder.Names())
	}
}
