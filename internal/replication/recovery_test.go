package replication

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

func rosterOn(gen uint64, members ...Member) *wire.Roster {
	return &wire.Roster{Seats: seatsFor(members, asFounder), Gen: gen, Wanted: seatsFor(members, asLearner), Settled: gen}
}

func TestVerdict(t *testing.T) {
	a, b, c, d := Member{1, "a"}, Member{2, "b"}, Member{3, "c"}, Member{4, "d"}
	abc, abd := []Member{a, b, c}, []Member{a, b, d}
	type answers = map[string]*wire.Answer
	short, long := &wire.Answer{Term: 9, LogTerm: 5, LogIndex: 10}, &wire.Answer{Term: 4, LogTerm: 4, LogIndex: 99}
	for _, test := range []struct {
		name    string
		want    *Want
		own     *wire.Roster
		answers answers
		// The outcome, for replica a.
		complete bool
		missing  []string
		term     uint64
		floor    position
	}{
		{name: "nothing before a Want", own: rosterOn(1, abc...), answers: answers{"b": short, "c": long}},
		{name: "a majority is not enough", want: &Want{Gen: 1, Members: abc}, answers: answers{"b": short},
			missing: []string{"c"}, term: 9, floor: position{5, 10}},
		{name: "a later term beats a longer log", want: &Want{Gen: 1, Members: abc}, answers: answers{"b": short, "c": long},
			complete: true, term: 9, floor: position{5, 10}},
		{name: "nothing is an answer", want: &Want{Gen: 1, Members: abc}, answers: answers{"b": {}, "c": long},
			complete: true, term: 4, floor: position{4, 99}},
		{name: "a leaving member is a witness", want: &Want{Gen: 2, Members: abd, Leaving: []Member{c}}, answers: answers{"b": {}, "d": {}},
			missing: []string{"c"}},
		{name: "a gone node is not, and sets no floor", want: &Want{Gen: 1, Members: abc, Gone: []string{"b"}}, answers: answers{"b": short, "c": long},
			complete: true, term: 4, floor: position{4, 99}},
		{name: "a newer Want beats an old disk", want: &Want{Gen: 2, Members: abd}, own: rosterOn(1, abc...), answers: answers{"b": {}, "c": {}},
			missing: []string{"d"}},
		{name: "its own newer list beats the Want", want: &Want{Gen: 1, Members: abc}, own: rosterOn(2, abd...), answers: answers{"b": {}, "c": {}},
			missing: []string{"d"}},
		{name: "an answer's newer list beats both", want: &Want{Gen: 1, Members: abc}, own: rosterOn(1, abc...),
			answers: answers{"b": {Roster: rosterOn(2, abd...)}, "c": {}}, missing: []string{"d"}},
		{name: "a removal within the gen is believed", want: &Want{Gen: 2, Members: abd, Leaving: []Member{c}},
			answers: answers{"b": {Roster: rosterOn(2, abd...)}, "d": {}}, complete: true},
		{name: "another replica on its own node is a witness", want: &Want{Gen: 2, Members: abc, Leaving: []Member{{9, "a"}}},
			answers: answers{"b": {}, "c": {}}, missing: []string{"a"}},
		{name: "a sole member needs nobody", want: &Want{Gen: 1, Members: []Member{a}}, complete: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			v := (&recovery{self: a, answers: test.answers}).judge(test.want, test.own)
			if v.complete != test.complete || !slices.Equal(v.missing, test.missing) || v.term != test.term || v.floor != test.floor {
				t.Errorf("got %+v", v)
			}
			if v.admits(v.floor) != v.complete || v.floor.index > 0 && v.admits(position{v.floor.term, v.floor.index - 1}) {
				t.Errorf("%+v admits the wrong logs", v)
			}
		})
	}
}

func TestAHostAnswersWithTheBestOfItsReplicas(t *testing.T) {
	old := &wire.Answer{Term: 3, LogTerm: 3, LogIndex: 50, Roster: rosterOn(2, Member{1, "a"})}
	joiner := &wire.Answer{Term: 7}
	for _, merged := range []*wire.Answer{mergeAnswers(old, joiner), mergeAnswers(joiner, old)} {
		if merged.Term != 7 || positionOf(merged) != (position{3, 50}) || merged.Roster != old.Roster {
			t.Errorf("got %v", merged)
		}
	}
}
