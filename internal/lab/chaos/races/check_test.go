package races

import (
	"testing"
	"time"
)

// inTurn returns commands that run one after another, each with one claim.
func inTurn(claims ...claim) (commands []*command) {
	for i, c := range claims {
		commands = append(commands, &command{began: time.Duration(2 * i), ended: time.Duration(2*i + 1), claims: []claim{c}})
	}
	return commands
}

func TestTheCheckerTellsTrueClaimsFromFalse(t *testing.T) {
	var (
		restore  = claim{kind: submit}
		success  = claim{kind: sawJob, state: succeeded}
		restored = claim{kind: read, content: contentOf(0, 0)}
		absent   = claim{kind: read, content: missing}
		moveAway = claim{kind: rename, newName: 3}
	)
	for name, c := range map[string]struct {
		claims []claim
		true   bool
	}{
		"a restore":                          {[]claim{absent, restore, {kind: read, content: hidden}, success, restored, restore}, true},
		"a cancel before the tables open":    {[]claim{restore, {kind: cancel}, absent}, true},
		"a cancel after the tables open":     {[]claim{restore, {kind: cancel}, restored}, true},
		"a late command of unknown outcome":  {[]claim{{kind: submit, uncertain: true}, absent, restored}, true},
		"a refused restore that ran":         {[]claim{absent, restored}, false},
		"a refused drop that ran":            {[]claim{restore, success, absent}, false},
		"a repeat after a rename":            {[]claim{restore, success, moveAway, restore}, false},
		"an id that attaches to another":     {[]claim{restore, {kind: submit, source: 2}}, false},
		"two jobs with one name":             {[]claim{restore, {kind: submit, job: 1, source: 1}}, false},
		"a cancelled job that succeeds":      {[]claim{restore, {kind: cancel}, success}, false},
		"a table dropped twice":              {[]claim{{kind: create}, {kind: drop}, {kind: drop}}, false},
		"a backup that leaves out one table": {[]claim{restore, {kind: backUp, contents: [nameCount]content{contentOf(0, 0)}}}, false},
	} {
		if err := checkRound(inTurn(c.claims...)); (err == nil) != c.true {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
