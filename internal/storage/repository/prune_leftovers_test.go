package repository_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAStandingPruneReleasesTheNoticeThatAnOutageHasLeft(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	spaced(3, func() string { return owner.add(s) })
	o, down := keepLast(1), errors.New("down")
	o.Standing = &repository.Standing{Author: owner.author(s)}
	failing := s.with(func(verb, name string) error {
		return map[bool]error{true: down}[verb == "delete" && strings.HasPrefix(name, "holds/prune-")]
	})
	if _, err := repository.Prune(t.Context(), failing, nil, o); !errors.Is(err, down) || len(namesIn(s, "holds/prune-")) != 1 {
		t.Fatalf("the prune gave %v, and left %v", err, namesIn(s, "holds/"))
	}
	if must(repository.Prune(t.Context(), s, nil, o)); len(namesIn(s, "holds/")) > 0 {
		t.Errorf("the next prune left %v", namesIn(s, "holds/"))
	}
}

func TestAPruneThatOthersKeepInterruptingEndsAndSaysSo(t *testing.T) {
	s, _ := filled(t, nil, 12)
	interruptions := 0
	_, err := repository.Prune(t.Context(), s.with(func(verb, name string) error {
		if verb != "put" || !strings.HasPrefix(name, "points/scan-") {
			return nil
		} else if interruptions++; interruptions > 100 {
			return errors.New("the prune does not end")
		}
		remove(t, s, namesIn(s, "holds/scan-")...) // as any other prune does first
		return nil
	}), nil, keepLast(1))
	if err == nil || !strings.Contains(err.Error(), "other prunes keep interrupting") || len(versions(t, s, nil)) != 1 {
		t.Fatalf("the prune gave %v", err)
	}
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	checkTidy(t, s, nil)
}
