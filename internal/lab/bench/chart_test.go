package bench

import (
	"encoding/xml"
	"slices"
	"testing"
)

func TestChart(t *testing.T) {
	timeline := []Sample{{Seconds: 1, BytesDone: 2 * mb}, {Seconds: 2, BytesDone: 20 * mb}, {Seconds: 3, BytesDone: 24 * mb}}
	if got, want := throughput(timeline), []step{{2, 10}, {3, 4}}; !slices.Equal(got, want) {
		t.Errorf("the rates are %v, want %v", got, want)
	}
	var image struct {
		Panels []struct {
			Labels []string `xml:"text"`
		} `xml:"g"`
	}
	svg := Chart([]Result{{Scenario: "a", Timeline: timeline}, {Scenario: "b"}, {Scenario: "a", Policy: "<&>", Seconds: 3, Timeline: timeline}})
	if err := xml.Unmarshal([]byte(svg), &image); err != nil || len(image.Panels) != 2 || !slices.Contains(image.Panels[0].Labels, "<&>: 3 s") {
		t.Errorf("%v in %s", err, svg)
	}
}
