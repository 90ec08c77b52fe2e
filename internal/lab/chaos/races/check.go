package races

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// checkTime bounds the search for an order of one round's claims.
const checkTime = time.Minute

// A command is one run of the program, with what it claimed.
type command struct {
	round        int
	args         []string
	began, ended time.Duration // since the run began
	status       int
	stdout       string
	stderr       string
	claims       []claim
}

func (c *command) String() string {
	said := strings.Split(strings.TrimSpace(c.stderr), "\n")
	return fmt.Sprintf("%.3f-%.3fs %s: exit %d %.60q %s",
		c.began.Seconds(), c.ended.Seconds(), strings.Join(c.args, " "), c.status, c.stdout, said[len(said)-1])
}

// checkRound returns an error unless each claim of a round's commands was true at some moment while
// its command ran.
func checkRound(commands []*command) error {
	var operations []porcupine.Operation
	for _, c := range commands {
		for _, claim := range c.claims {
			operation := porcupine.Operation{Input: claim, Call: int64(c.began), Return: int64(c.ended), Metadata: c}
			if claim.uncertain {
				operation.Return = math.MaxInt64
			}
			operations = append(operations, operation)
		}
	}
	markSharedDrops(operations)
	switch result, info := porcupine.CheckOperationsVerbose(model.ToModel(), operations, checkTime); result {
	case porcupine.Illegal:
		return fmt.Errorf("no order of the earlier commands of round %d explains %s", commands[0].round, firstUnexplained(operations, info))
	case porcupine.Unknown:
		return fmt.Errorf("round %d could not be checked within %v", commands[0].round, checkTime)
	default:
		return nil
	}
}

// firstUnexplained returns the earliest command that the longest valid order leaves out.
func firstUnexplained(operations []porcupine.Operation, info porcupine.LinearizationInfo) (first *command) {
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	for i, o := range operations {
		if c := o.Metadata.(*command); !slices.Contains(longest, i) && (first == nil || c.ended < first.ended) {
			first = c
		}
	}
	return first
}

func markSharedDrops(operations []porcupine.Operation) {
	for i, o := range operations {
		c := o.Input.(claim)
		overlaps := func(other porcupine.Operation) bool {
			d := other.Input.(claim)
			return d.kind == drop && d.name == c.name && other.Call <= o.Return && o.Call <= other.Return
		}
		c.shared = c.kind == drop && (slices.ContainsFunc(operations[:i], overlaps) || slices.ContainsFunc(operations[i+1:], overlaps))
		operations[i].Input = c
	}
}
