// Command plot draws the table of bench/night --table as an SVG image, on standard output:
//
//	go run ./bench/plot docs/images/noise.csv > docs/images/noise.svg
package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/gang-cluster/gang/bench/internal/harness"
)

const (
	imageWidth, imageHeight = 880, 330
	axisTop, axisBottom     = 62.0, 290.0
	barWidth, groupWidth    = 42.0, 156.0
	tickCount               = 4
	// demandedCPUs is what a batch job asks for in the shape dense.
	demandedCPUs = 16
)

// systems are in the order of the bars. People with any kind of color blindness can tell the colors apart.
var systems = []struct{ name, label, color string }{
	{harness.SystemGang, "gang", "#0072b2"},
	{harness.SystemCPUSets, "MPI in static cpusets", "#e69f00"},
	{harness.SystemPlainMPI, "plain MPI", "#999999"},
}

// panel is one bar chart, with a group of bars for each noise level.
type panel struct {
	title, valueFormat string
	left, maxValue     float64
	levels             []string
	getValue           func(harness.NoiseResult) float64
}

var panels = []panel{
	{"Model's speed, as a share of its quiet speed", "%.2f", 50, 1, []string{"none", "light", "heavy"}, func(r harness.NoiseResult) float64 { return r.DisturbedRatio }},
	{"CPUs that each analytics job gets", "%.1f", 560, 8, []string{"light", "heavy"}, func(r harness.NoiseResult) float64 { return demandedCPUs * r.Analytics }},
}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: plot TABLE.csv")
		os.Exit(2)
	}
	rows, err := harness.ReadNoiseResults(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
	fmt.Print(drawImage(rows))
}

func drawImage(rows []harness.NoiseResult) string {
	var image strings.Builder
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13" fill="#222">`+"\n", imageWidth, imageHeight)
	image.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	left := 50
	for _, system := range systems {
		fmt.Fprintf(&image, `<rect x="%d" y="8" width="12" height="12" fill="%s"/><text x="%d" y="19">%s</text>`+"\n", left, system.color, left+17, system.label)
		left += 45 + 7*len(system.label)
	}
	fmt.Fprintf(&image, `<text x="%d" y="19" text-anchor="end" fill="#666">Bars are means, and dots single runs</text>`+"\n", imageWidth-8)
	for _, p := range panels {
		p.draw(&image, rows)
	}
	return image.String() + "</svg>\n"
}

func (p panel) getY(value float64) float64 { return axisBottom - value/p.maxValue*(axisBottom-axisTop) }

func (p panel) draw(image *strings.Builder, rows []harness.NoiseResult) {
	fmt.Fprintf(image, `<text x="%.0f" y="42" font-weight="bold">%s</text>`+"\n", p.left, p.title)
	for tick := range tickCount + 1 {
		value := p.maxValue * float64(tick) / tickCount
		fmt.Fprintf(image, `<path d="M%.0f %.1fh%.0f" stroke="#ddd"/><text x="%.0f" y="%.1f" text-anchor="end" fill="#666">%g</text>`+"\n",
			p.left, p.getY(value), groupWidth*float64(len(p.levels)), p.left-5, p.getY(value)+4, value)
	}
	for levelIndex, level := range p.levels {
		center := p.left + groupWidth*(float64(levelIndex)+0.5)
		fmt.Fprintf(image, `<text x="%.0f" y="%.0f" text-anchor="middle">%s noise</text>`+"\n", center, axisBottom+20, strings.Replace(level, "none", "no", 1))
		for systemIndex, system := range systems {
			var values []float64
			for _, row := range rows {
				if row.System == system.name && row.Level == level && !math.IsNaN(p.getValue(row)) {
					values = append(values, p.getValue(row))
				}
			}
			if len(values) > 0 {
				p.drawBar(image, center+barWidth*float64(systemIndex-1), system.color, values)
			}
		}
	}
}

func (p panel) drawBar(image *strings.Builder, center float64, color string, values []float64) {
	var mean float64
	for _, value := range values {
		mean += value / float64(len(values))
	}
	fmt.Fprintf(image, `<rect x="%.0f" y="%.1f" width="%.0f" height="%.1f" fill="%s"/>`+"\n", center-barWidth/2+2, p.getY(mean), barWidth-4, axisBottom-p.getY(mean), color)
	for _, value := range values {
		fmt.Fprintf(image, `<circle cx="%.0f" cy="%.1f" r="2.5" stroke="#fff"/>`+"\n", center, p.getY(value))
	}
	fmt.Fprintf(image, `<text x="%.0f" y="%.1f" text-anchor="middle">%s</text>`+"\n", center, p.getY(slices.Max(values))-6, fmt.Sprintf(p.valueFormat, mean))
}
