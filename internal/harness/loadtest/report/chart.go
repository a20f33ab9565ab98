package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
)

// The size of a chart's plot area in SVG units; report.html draws the axes around it.
const plotWidth, plotHeight = 500, 200

// palette is the Okabe-Ito palette, which readers with a color vision deficiency
// can distinguish, with gray in place of yellow.
var palette = []string{"#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#777777", "#000000"}

var statusColors = map[string]string{
	"connecting": "#56b4e9", "healthy": "#009e73", "recovering": "#e69f00", "degraded": "#d55e00",
	"paused": "#cc79a7", "ended": "#777777",
}

type point struct{ x, y float64 }

// chart is a line plot whose axes start at 0.
type chart struct {
	Title, XLabel string
	Lines         []line
	maximum       point
	// faults is set if the horizontal axis is the time of the run.
	faults []history.Fault
}

// faultBand marks the faults that start in the same second.
type faultBand struct {
	Position, Width float64
	Label, Names    string
}

type line struct {
	Name, Color string
	points      []point
}

type tick struct {
	Position float64
	Label    string
}

func (c *chart) addLine(name, color string, points []point) {
	c.Lines = append(c.Lines, line{name, color, points})
	for _, current := range points {
		c.maximum = point{max(c.maximum.x, current.x), max(c.maximum.y, current.y)}
	}
}

// FormatPoints returns the points attribute of a line's polyline element.
func (c *chart) FormatPoints(plotted line) string {
	xAxis, yAxis := newAxis(c.maximum.x), newAxis(c.maximum.y)
	var text strings.Builder
	for _, current := range plotted.points {
		fmt.Fprintf(&text, "%.1f,%.1f ", plotWidth*xAxis.getShare(current.x), -plotHeight*yAxis.getShare(current.y))
	}
	return text.String()
}

// ListFaultBands returns the bands behind the lines. A label is the position of the band's first
// fault in the page's list.
func (c *chart) ListFaultBands() (bands []faultBand) {
	xAxis := newAxis(c.maximum.x)
	getPosition := func(instant time.Duration) float64 {
		return math.Round(plotWidth * min(1, xAxis.getShare(instant.Seconds())))
	}
	for index, fault := range c.faults {
		if index == 0 || fault.Start-c.faults[index-1].Start >= time.Second {
			bands = append(bands, faultBand{Position: getPosition(fault.Start), Width: 2, Label: strconv.Itoa(index + 1)})
		}
		band := &bands[len(bands)-1]
		band.Width = max(band.Width, getPosition(fault.End)-band.Position)
		band.Names += fault.Name + "\n"
	}
	return bands
}

// ListXTicks returns the ticks of the horizontal axis.
func (c *chart) ListXTicks() []tick { return newAxis(c.maximum.x).listTicks(plotWidth) }

// ListYTicks returns the ticks of the vertical axis, on which SVG counts downward.
func (c *chart) ListYTicks() []tick { return newAxis(c.maximum.y).listTicks(-plotHeight) }

// axis runs from 0 to stepCount x step, where step is 1, 2 or 5 times a power of ten.
type axis struct{ step, stepCount float64 }

func newAxis(maximum float64) axis {
	const maxStepCount, minMaximum = 6, 1e-3
	if maximum < minMaximum {
		maximum = 1
	}
	power := math.Pow(10, math.Ceil(math.Log10(maximum/maxStepCount)))
	step := power
	for _, smaller := range []float64{power / 2, power / 5} {
		if maximum/smaller <= maxStepCount {
			step = smaller
		}
	}
	return axis{step, math.Ceil(maximum / step)}
}

func (a axis) getShare(value float64) float64 { return value / a.step / a.stepCount }

func (a axis) listTicks(length float64) []tick {
	var ticks []tick
	for index := 0.0; index <= a.stepCount; index++ {
		ticks = append(ticks, tick{math.Round(length * index / a.stepCount), strconv.FormatFloat(index*a.step, 'f', -1, 32)})
	}
	return ticks
}
