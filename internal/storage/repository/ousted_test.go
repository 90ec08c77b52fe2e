package repository_test

import (
	"strings"
	"testing"
)

func TestNeitherAClusterNorACopyOfItsDisksIsAdvisedToOustTheOther(t *testing.T) {
	for _, wentOn := range []string{"the original", "the copy"} {
		s, original := newStore(), newCluster(t, "a")
		original.takeOver(s)
		behind := original.copyDisks()
		if wentOn == "the copy" {
			behind.takeOver(s)
			behind = original
		} else {
			original.add(s)
		}
		if _, err := behind.addPoint(s, false); err == nil || !strings.Contains(err.Error(), "may be serving") || strings.Contains(err.Error(), "add one point") {
			t.Errorf("after %s went on, the other's backup gave %v", wentOn, err)
		}
	}
}
