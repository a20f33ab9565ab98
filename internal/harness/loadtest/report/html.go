package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

type page struct {
	Title, Verdict  string
	Passed          bool
	Facts           []string
	Charts          []*chart
	Summary, Tables []table
	Faults          []history.Fault
}

// WriteHTML writes one page with plots that loads no other resource. others are
// reports of the same scenario under other policies, which the page compares with r.
func (r *Report) WriteHTML(output io.Writer, others ...*Report) error {
	content := &page{Title: r.formatTitle(), Verdict: r.formatVerdict(), Passed: r.Passed, Facts: r.listFacts()}
	content.Summary, content.Faults = r.listSummaryTables(), r.Run.Faults
	for _, series := range r.Series {
		points := make([]point, len(series.Values))
		for second, value := range series.Values {
			points[second] = point{float64(second), value}
		}
		content.addLine(series.Chart, "time (s)", series.Name, statusColors[series.Name], points)
	}
	for _, timeChart := range content.Charts {
		timeChart.faults = r.Run.Faults
	}
	for _, cohort := range r.Cohorts {
		if cohort.Dimension != "set" {
			content.addFreezeLine("by "+strings.ReplaceAll(cohort.Dimension, "_", " "), cohort.Name, "", cohort)
		}
	}
	if len(others) > 0 {
		content.addComparison(append([]*Report{r}, others...))
	}
	content.Tables = slices.Concat(content.Tables, r.listDetailTables(), []table{termTable})
	return pageTemplate.Execute(output, content)
}

// addLine adds to the chart with the given title, creating it if needed. An empty
// color selects the chart's next one.
func (p *page) addLine(title, xLabel, name, color string, points []point) {
	index := slices.IndexFunc(p.Charts, func(existing *chart) bool { return existing.Title == title })
	if index < 0 {
		index, p.Charts = len(p.Charts), append(p.Charts, &chart{Title: title, XLabel: xLabel})
	}
	p.Charts[index].addLine(name, cmp.Or(color, palette[len(p.Charts[index].Lines)%len(palette)]), points)
}

// addFreezeLine plots a cumulative distribution, which ends below 100% if some freezes are infinite.
func (p *page) addFreezeLine(subject, name, color string, cohort metrics.Cohort) {
	if cohort.StalledCount == 0 {
		return
	}
	var points []point
	for percentile, value := range cohort.ExcessFreeze {
		if !value.IsInfinite() {
			points = append(points, point{float64(value), float64(percentile)})
		}
	}
	p.addLine("Excess freeze "+subject+" (cumulative % of stalled sessions)", "excess freeze (s)",
		fmt.Sprintf("%s (n = %d, p99 %v)", name, cohort.StalledCount, cohort.ExcessFreeze[99]), color, points)
}

func (p *page) addComparison(reports []*Report) {
	comparison := table{
		Title: "Excess freeze (s) by policy: p50 / p99 (unrecovered of stalled sessions)", Header: []string{"cohort"},
	}
	for _, report := range reports {
		comparison.Header = append(comparison.Header, report.Run.Policy)
		comparison.Notes = append(comparison.Notes, report.formatTitle()+". "+report.formatVerdict())
	}
	for cohortIndex, own := range reports[0].Cohorts {
		row := []string{formatCohortName(own)}
		for reportIndex, report := range reports {
			index := slices.IndexFunc(report.Cohorts, func(other metrics.Cohort) bool {
				return other.Dimension == own.Dimension && other.Name == own.Name
			})
			if index < 0 {
				row = append(row, "-")
				continue
			}
			cohort := report.Cohorts[index]
			row = append(row, fmt.Sprintf("%v / %v (%d of %d)",
				cohort.ExcessFreeze[50], cohort.ExcessFreeze[99], cohort.UnrecoveredCount, cohort.StalledCount))
			if cohortIndex == 0 || own.Dimension == "fault_class" {
				p.addFreezeLine("by policy, "+own.Name, report.Run.Policy, palette[reportIndex%len(palette)], cohort)
			}
		}
		comparison.Rows = append(comparison.Rows, row)
	}
	p.Tables = append(p.Tables, comparison)
}
