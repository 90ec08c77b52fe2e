package cli

import (
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestABackupsTimeIsPrintedExactly(t *testing.T) {
	job := &api.Job{Id: "b", Kind: "backup", State: "succeeded", AsOfUnixMs: 1_800_000_007_026}
	newFakeAdmin(t, job).run(t, "job", "show", "b").want(0, "2027-01-15T08:00:07.026Z")
}
