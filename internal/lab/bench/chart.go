package bench

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

const (
	// A chart's sizes, in pixels. Each panel is a plot with margins for its labels.
	chartWidth, panelHeight = 760, 250
	plotLeft, plotTop       = 50, 50
	plotWidth, plotHeight   = 690, 160

	// smoothing is how many seconds each rate is the mean of.
	smoothing = 2
)

var colours = []string{"#0b62d6", "#d1590a", "#1a7f37", "#8250df"}

// A step is a restore's rate, in MB/s, from the step before until a time.
type step struct{ until, rate float64 }

func throughput(timeline []Sample) (steps []step) {
	var last Sample
	for i, s := range timeline {
		if took := s.Seconds - last.Seconds; took >= smoothing || took > 0 && i == len(timeline)-1 {
			steps = append(steps, step{s.Seconds, max(0, float64(s.BytesDone-last.BytesDone)/mb/took)})
			last = s
		}
	}
	return steps
}

// axis returns a round distance between ticks, and the first tick beyond most.
func axis(most float64) (tick, end float64) {
	tick = math.Pow(10, math.Floor(math.Log10(most/2)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/tick > 6 {
			tick *= factor
		}
	}
	return tick, tick * (math.Floor(most/tick) + 1)
}

// Chart draws throughput over time as an SVG image, with a panel for each scenario and a line for each run.
func Chart(results []Result) string {
	var scenarios []string
	runs := map[string][]Result{}
	for _, r := range results {
		if !slices.Contains(scenarios, r.Scenario) {
			scenarios = append(scenarios, r.Scenario)
		}
		runs[r.Scenario] = append(runs[r.Scenario], r)
	}
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		chartWidth, panelHeight*len(scenarios))
	svg.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	for i, name := range scenarios {
		fmt.Fprintf(&svg, `<g transform="translate(%d %d)">`+"\n", plotLeft, plotTop+i*panelHeight)
		drawPanel(&svg, name, runs[name])
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>"
}

func drawPanel(svg *strings.Builder, title string, runs []Result) {
	text := func(x, y float64, attributes, words string) {
		fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(words))
	}
	longest, fastest := 1.0, 1.0
	for _, r := range runs {
		for _, s := range throughput(r.Timeline) {
			longest, fastest = max(longest, s.until), max(fastest, s.rate)
		}
	}
	xTick, xEnd := axis(longest)
	yTick, yEnd := axis(fastest)
	x := func(seconds float64) float64 { return plotWidth * seconds / xEnd }
	y := func(rate float64) float64 { return plotHeight * (1 - rate/yEnd) }

	text(0, -28, `font-size="14" font-weight="bold"`, title+": MB of the backup restored a second")
	for at := 0.0; at <= xEnd; at += xTick {
		text(x(at), plotHeight+18, `text-anchor="middle"`, fmt.Sprintf("%.4g s", at))
	}
	for at := 0.0; at <= yEnd; at += yTick {
		fmt.Fprintf(svg, `<path d="M0 %.1fh%d" stroke="#ddd"/>`+"\n", y(at), plotWidth)
		text(-8, y(at)+4, `text-anchor="end"`, fmt.Sprintf("%.4g", at))
	}
	for i, r := range runs {
		colour := colours[i%len(colours)]
		text(float64(i*plotWidth/max(len(runs), 3)), -10, `fill="`+colour+`"`, fmt.Sprintf("%s: %.0f s", r.Policy, r.Seconds))
		fmt.Fprintf(svg, `<path fill="none" stroke="%s" stroke-width="2" d="M0 %d`, colour, plotHeight)
		for _, s := range throughput(r.Timeline) {
			fmt.Fprintf(svg, "V%.1fH%.1f", y(s.rate), x(s.until))
		}
		fmt.Fprintf(svg, `V%d"/><circle cx="%.1f" cy="%[1]d" r="4" fill="%[3]s"/>`+"\n", plotHeight, x(r.Seconds), colour)
	}
}
