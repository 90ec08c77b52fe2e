package trust

import "testing"

func TestOnlyTheAuthoritysKeyVouchesAndOnlyForItsHolder(t *testing.T) {
	load := func(dir string) *Folder {
		folder, err := Load(dir)
		must(t, err)
		return folder
	}
	dir, issued := newAuthority(t), t.TempDir()
	must(t, Issue(dir, Operator, issued))
	authority, operator, stranger := load(dir), load(issued), load(newAuthority(t))
	if !operator.Vouches(authority.Vouch(), authority.Name) {
		t.Error("the authority's voucher is refused")
	}
	for what, accepted := range map[string]bool{
		"another name's voucher":      operator.Vouches(authority.Vouch(), operator.Name),
		"another authority's voucher": operator.Vouches(stranger.Vouch(), stranger.Name),
		"an issued folder":            operator.Vouches(operator.Vouch(), operator.Name),
		"an ordinary certificate":     operator.Vouches(operator.certificate.Leaf.Raw, operator.Name),
	} {
		if accepted {
			t.Errorf("%s is accepted", what)
		}
	}
}
