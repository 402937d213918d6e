package plot

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The size of one chart and the edges of its plot area, in pixels.
const (
	chartWidth, chartHeight = 560, 330
	plotLeft, plotRight     = 60.0, 530.0
	plotTop, plotBottom     = 56.0, 280.0
	legendSpacing           = 120
	maxTickIntervals        = 6
)

// seriesColors, by ledger index, remain distinct with color vision deficiency.
var seriesColors = [2]string{"#0072b2", "#d55e00"}

type point struct {
	x, y float64
}

type series struct {
	label, color string
	points       []point
}

type chart struct {
	title, xLabel string
	hasMarkers    bool
	series        []series
}

// addSeries adds line unless it is empty.
func (c *chart) addSeries(line series) {
	if len(line.points) > 0 {
		c.series = append(c.series, line)
	}
}

// axis runs from 0 to intervalCount * step.
type axis struct {
	step          float64
	intervalCount int
}

// newAxis returns an axis that covers maximum, with a step of 1, 2 or 5 times a power of ten.
func newAxis(maximum float64) axis {
	if maximum <= 0 {
		return axis{step: 1, intervalCount: 1}
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxTickIntervals)))
	step := 10 * magnitude
	for _, factor := range []float64{5, 2, 1} {
		if factor*magnitude*maxTickIntervals >= maximum {
			step = factor * magnitude
		}
	}
	return axis{step: step, intervalCount: int(math.Ceil(maximum / step))}
}

// projectValue returns the pixel coordinate of value on an axis drawn from start to end.
func (a axis) projectValue(value, start, end float64) float64 {
	return start + (end-start)*value/(a.step*float64(a.intervalCount))
}

// renderCharts returns one image with charts in a grid of columnCount columns.
func renderCharts(columnCount int, charts ...chart) string {
	var image strings.Builder
	width := columnCount * chartWidth
	height := (len(charts) + columnCount - 1) / columnCount * chartHeight
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12" fill="#333">`+"\n", width, height)
	image.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	for index, current := range charts {
		fmt.Fprintf(&image, `<g transform="translate(%d %d)">`+"\n", index%columnCount*chartWidth, index/columnCount*chartHeight)
		current.renderChart(&image)
		image.WriteString("</g>\n")
	}
	return image.String() + "</svg>\n"
}

func renderText(image *strings.Builder, position point, attributes, text string) {
	fmt.Fprintf(image, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", position.x, position.y, attributes, html.EscapeString(text))
}

func (c *chart) renderChart(image *strings.Builder) {
	var maximum point
	for _, line := range c.series {
		for _, current := range line.points {
			maximum = point{max(maximum.x, current.x), max(maximum.y, current.y)}
		}
	}
	xAxis := newAxis(maximum.x)
	yAxis := newAxis(maximum.y)
	renderText(image, point{plotLeft, 22}, `font-size="14" font-weight="bold"`, c.title)
	renderText(image, point{(plotLeft + plotRight) / 2, plotBottom + 38}, `text-anchor="middle"`, c.xLabel)
	renderGrid(image, xAxis, yAxis)
	for index, line := range c.series {
		renderText(image, point{plotLeft + float64(index*legendSpacing), 42}, `fill="`+line.color+`"`, "● "+line.label)
		var coordinates []string
		for _, current := range line.points {
			x := xAxis.projectValue(current.x, plotLeft, plotRight)
			y := yAxis.projectValue(current.y, plotBottom, plotTop)
			coordinates = append(coordinates, fmt.Sprintf("%.1f,%.1f", x, y))
			if c.hasMarkers {
				fmt.Fprintf(image, `<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s"/>`+"\n", x, y, line.color)
			}
		}
		fmt.Fprintf(image, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", strings.Join(coordinates, " "), line.color)
	}
}

func renderGrid(image *strings.Builder, xAxis, yAxis axis) {
	for index := range xAxis.intervalCount + 1 {
		value := float64(index) * xAxis.step
		x := xAxis.projectValue(value, plotLeft, plotRight)
		fmt.Fprintf(image, `<path d="M%.1f %.1fV%.1f" stroke="#e2e2e2"/>`+"\n", x, plotTop, plotBottom)
		renderText(image, point{x, plotBottom + 18}, `text-anchor="middle"`, fmt.Sprintf("%.8g", value))
	}
	for index := range yAxis.intervalCount + 1 {
		value := float64(index) * yAxis.step
		y := yAxis.projectValue(value, plotBottom, plotTop)
		fmt.Fprintf(image, `<path d="M%.1f %.1fH%.1f" stroke="#e2e2e2"/>`+"\n", plotLeft, y, plotRight)
		renderText(image, point{plotLeft - 8, y + 4}, `text-anchor="end"`, fmt.Sprintf("%.8g", value))
	}
}
