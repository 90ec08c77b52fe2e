package chaos_test

import (
	"testing"

	"github.com/longshore-db/longshore/internal/lab/chaos"
)

func TestRacingCommandsTellTheTruth(t *testing.T) {
	t.Parallel()
	mustPass(t, chaos.Options{Seed: 1, Commands: true})
}

func TestRollbacksBesideWriters(t *testing.T) {
	t.Parallel()
	mustPass(t, chaos.Options{Seed: 1, Rollback: true})
}
