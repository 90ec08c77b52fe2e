package replication

import (
	"strings"
	"testing"
)

func TestAHostCountsTheEntriesThatItCatchesUpOn(t *testing.T) {
	c := three(t, 3)
	c.put(1, "seen")
	c.awaitValue("c", 1, 1, "seen")
	disk, value := c.powerOff("c"), strings.Repeat("v", 200)
	c.put(2, value)
	host := c.boot("c", disk).host
	c.awaitValue("c", 1, 2, value)
	if got := host.MissedBytes(); got < int64(len(value)) {
		t.Errorf("it has counted %d bytes", got)
	}
}
