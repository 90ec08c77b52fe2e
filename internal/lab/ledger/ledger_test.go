package ledger

import "testing"

func TestALedgerAllowsOnlyOneCut(t *testing.T) {
	put := func(value string, at int64) Write { return Write{[]byte(value), at, at + 1} }
	early := []Write{{Value: []byte("backup")}, put("kept", 10), put("early", 30)}
	late := []Write{{Value: []byte("backup")}, put("late", 40)}
	unknown := []Write{{Value: []byte("backup")}, {[]byte("unknown"), 5, Never}, put("successor's", 60)}
	type read struct {
		writes []Write
		value  string
	}
	lost := Ledger{promised: 20, lost: 50, cutBefore: Never}
	for name, c := range map[string]struct {
		ledger Ledger
		reads  []read // all but the last are right
		right  bool
	}{
		"a planned move keeps all":     {Ledger{}, []read{{early, "early"}, {late, "late"}}, true},
		"and may lose none":            {Ledger{}, []read{{early, "kept"}}, false},
		"nor a key":                    {Ledger{}, []read{{late, ""}}, false},
		"a cut between two writes":     {lost, []read{{early, "early"}, {late, "backup"}, {unknown, "successor's"}}, true},
		"a cut before both":            {lost, []read{{early, "kept"}, {late, "backup"}}, true},
		"the later without the first":  {lost, []read{{early, "kept"}, {late, "late"}}, false},
		"a cut before the stated time": {lost, []read{{early, "backup"}}, false},
		"an unanswered write, late":    {Ledger{}, []read{{unknown, "unknown"}}, true},
		"the successor's write, lost":  {lost, []read{{unknown, "backup"}}, false},
	} {
		for i, r := range c.reads {
			if err := c.ledger.Check(r.writes, []byte(r.value)); (err == nil) != (c.right || i < len(c.reads)-1) {
				t.Errorf("%s: reading %q gives %v", name, r.value, err)
			}
		}
	}
}
