package cli

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestABackupsTimeIsPrintedExactly(t *testing.T) {
	job := &api.Job{Id: "b", Kind: "backup", State: "succeeded", AsOfUnixMs: 1_800_000_007_026}
	newFakeAdmin(t, job).run(t, "job", "show", "b").want(0, "2027-01-15T08:00:07.026Z")
}

func TestOnlyARestoreThatMayFollowADisasterAdvisesATakeOver(t *testing.T) {
	for name, c := range map[string]struct {
		job     *api.Job
		advised bool
	}{
		"whole":    {&api.Job{}, true},
		"in place": {&api.Job{InPlace: &api.InPlace{}}, false},
		"replaced": {&api.Job{TablesReplaced: 1}, false},
		"prefixed": {&api.Job{Selection: &api.Selection{Prefix: "before/"}}, false},
	} {
		c.job.Id, c.job.Kind, c.job.State, c.job.Point = "r", "restore", api.JobSucceeded, "a-point"
		shown := newFakeAdmin(t, c.job).run(t, "job", "show", "r").want(0, "a-point").stdout
		if strings.Contains(shown, "--take-over") != c.advised {
			t.Errorf("%s:\n%s", name, shown)
		}
	}
}
