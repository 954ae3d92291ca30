//! An SVG plot of latency over time, with the handoffs and faults marked.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{CellId, Timestamp};

use super::Observations;
use super::criteria::find_latency_target;
use super::merge::Merge;
use super::metrics::Distribution;
use crate::encoded_values::read_values;
use crate::samples::{Sample, SampleKind};

const SIZE_PIXELS: (u32, u32) = (1000, 700);
const INTERVAL_COUNT: usize = 168;
/// The title, the samples and the metric with the target of each panel.
const PANELS: [(&str, &[SampleKind], &str); 2] = [
    ("Sending a message to a nearby user", &[SampleKind::LocalSend], "local_send.p99_ms"),
    ("Loading a feed", &[SampleKind::FeedPage, SampleKind::FeedRefresh], "feed_load.p99_ms"),
];
const QUANTILES: [(&str, f64, RGBColor); 2] =
    [("99th percentile", 0.99, RGBColor(213, 94, 0)), ("median", 0.5, RGBColor(0, 114, 178))];
const TARGET_COLOR: RGBColor = RGBColor(90, 90, 90);
const GRID_COLOR: RGBColor = RGBColor(230, 230, 230);
const HANDOFF_COLOR: RGBColor = RGBColor(0, 158, 115);
const FAULT_COLOR: RGBColor = RGBColor(204, 121, 167);
const FONT: (&str, u32) = ("sans-serif", 17);
const PANEL_TITLE_FONT: (&str, u32) = ("sans-serif", 20);
const TITLE_FONT: (&str, u32) = ("sans-serif", 26);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// The data of the scenario's first region, or of the whole world if it has none.
struct Plot<'a> {
    observations: &'a Observations<'a>,
    region: Option<&'a str>,
    measurement: Range<Timestamp>,
}

pub(crate) fn render_plot(observations: &Observations<'_>) -> Result<String> {
    let plan = observations.plan;
    let region = plan.scenario.population.regions.keys().next().map(String::as_str);
    let plot = Plot { observations, region, measurement: plan.get_measurement() };
    let mut svg = String::new();
    plot.draw_panels(SVGBackend::with_string(&mut svg, SIZE_PIXELS).into_drawing_area())?;
    Ok(svg)
}

impl Plot<'_> {
    fn draw_panels(&self, root: Area<'_>) -> Result<()> {
        root.fill(&WHITE)?;
        let root = root.margin(12, 0, 0, 0);
        let root =
            root.titled("Latency while cells move to the next satellite (shaded)", TITLE_FONT)?;
        let (upper_area, lower_area) = root.split_vertically(75.percent_height());
        let handoff_counts = self.count_handoffs();
        let areas = upper_area.split_evenly((PANELS.len(), 1));
        for ((area, panel), latencies) in areas.iter().zip(PANELS).zip(self.read_latencies()?) {
            let (title, _, metric) = panel;
            let target_ms = find_latency_target(metric).unwrap_or_default();
            self.draw_latencies(area, title, target_ms, &latencies, &handoff_counts)?;
        }
        self.draw_events(&lower_area, &handoff_counts)?;
        Ok(root.present()?)
    }

    /// Returns the index of the interval that contains `time`, if the plot covers `cell`.
    fn find_interval(&self, cell: CellId, time: Timestamp) -> Option<usize> {
        let is_in_scope =
            self.region.is_none() || self.region == self.observations.population.find_region(cell);
        (is_in_scope && self.measurement.contains(&time))
            .then(|| (self.to_offset_s(time) / self.get_interval_s()) as usize)
    }

    fn to_offset_s(&self, time: Timestamp) -> f64 {
        (time.min(self.measurement.end) - self.measurement.start).as_secs_f64()
    }

    fn get_interval_s(&self) -> f64 {
        self.to_offset_s(self.measurement.end) / INTERVAL_COUNT as f64
    }

    /// Returns the latencies of each interval of each panel.
    fn read_latencies(&self) -> Result<[Vec<Distribution>; PANELS.len()]> {
        let mut panels =
            PANELS.map(|_| Vec::from_iter((0..INTERVAL_COUNT).map(|_| Distribution::default())));
        for files in self.observations.plan.list_files() {
            read_values(&files.samples, |sample: Sample| {
                if let Some(panel) =
                    PANELS.iter().position(|(_, kinds, _)| kinds.contains(&sample.kind))
                    && let Some(index) = self.find_interval(sample.cells[0], sample.scheduled_at)
                {
                    panels[panel][index].add_sample(sample.latency);
                }
            })?;
        }
        panels.iter_mut().flatten().try_for_each(|it| it.merge_parts(self.observations.parts))?;
        Ok(panels)
    }

    fn count_handoffs(&self) -> Vec<u32> {
        let mut counts = vec![0; INTERVAL_COUNT];
        for (time, _, event) in self.observations.list_lease_events() {
            if let LeaseEvent::Acquired { cell, .. } = event
                && let Some(index) = self.find_interval(cell, time)
            {
                counts[index] += 1;
            }
        }
        counts
    }

    /// Returns a bar for each interval with handoffs.
    fn list_bars(
        &self,
        handoff_counts: &[u32],
        get_height: impl Fn(u32) -> f64,
        color: RGBAColor,
    ) -> impl Iterator<Item = Rectangle<(f64, f64)>> {
        (0u32..).zip(handoff_counts).filter(|(_, count)| **count > 0).map(move |(index, &count)| {
            let [start_s, end_s] =
                [index, index + 1].map(|it| f64::from(it) * self.get_interval_s());
            Rectangle::new([(start_s, 0.0), (end_s, get_height(count))], color.filled())
        })
    }

    fn draw_latencies(
        &self,
        area: &Area<'_>,
        title: &str,
        target_ms: f64,
        latencies: &[Distribution],
        handoff_counts: &[u32],
    ) -> Result<()> {
        let list_points = |quantile| {
            (0u32..).zip(latencies).filter_map(move |(index, distribution)| {
                let time_s = (f64::from(index) + 0.5) * self.get_interval_s();
                Some((time_s, distribution.get_quantile_ms(quantile)?))
            })
        };
        let top_ms = 1.15 * list_points(0.99).map(|(_, it)| it).fold(target_ms, f64::max);
        let mut chart = self.build_chart(area, title, top_ms, " ms")?;
        chart.draw_series(self.list_bars(handoff_counts, |_| top_ms, HANDOFF_COLOR.mix(0.18)))?;
        let target = [0.0, chart.x_range().end].map(|time_s| (time_s, target_ms));
        chart.draw_series(DashedLineSeries::new(target, 6, 5, TARGET_COLOR.into()))?;
        let mut labels = vec![(format!("target: {target_ms} ms"), TARGET_COLOR)];
        for (name, quantile, color) in QUANTILES {
            chart.draw_series(LineSeries::new(list_points(quantile), color.stroke_width(2)))?;
            labels.push((name.to_owned(), color));
        }
        draw_legend(&chart, labels)
    }

    fn draw_events(&self, area: &Area<'_>, handoff_counts: &[u32]) -> Result<()> {
        let to_rate = |count: u32| f64::from(count) / self.get_interval_s();
        let top_rate = 1.3 * handoff_counts.iter().copied().map(to_rate).fold(1.0, f64::max);
        let mut chart = self.build_chart(area, "Cells that change satellite", top_rate, "/s")?;
        chart.draw_series(self.observations.faults.iter().map(|fault| {
            let [start_s, end_s] = [fault.start, fault.end].map(|time| self.to_offset_s(time));
            Rectangle::new([(start_s, 0.9 * top_rate), (end_s, top_rate)], FAULT_COLOR.filled())
        }))?;
        chart.draw_series(self.list_bars(handoff_counts, to_rate, HANDOFF_COLOR.into()))?;
        let fault = self.observations.faults.first().map(|_| ("injected fault", FAULT_COLOR));
        let labels = fault.into_iter().chain([("handoffs", HANDOFF_COLOR)]);
        draw_legend(&chart, labels.map(|(name, color)| (name.to_owned(), color)).collect())
    }

    /// Draws a panel's title and axes. The vertical axis ends at `top`, in `unit`.
    fn build_chart<'a, 'b>(
        &self,
        area: &'a Area<'b>,
        title: &str,
        top: f64,
        unit: &str,
    ) -> Result<Chart<'a, 'b>> {
        let mut chart = ChartBuilder::on(area)
            .caption(title, PANEL_TITLE_FONT)
            .margin(8)
            .margin_right(160)
            .x_label_area_size(25)
            .y_label_area_size(70)
            .build_cartesian_2d(0.0..self.to_offset_s(self.measurement.end), 0.0..top)?;
        (chart.configure_mesh().disable_x_mesh().max_light_lines(0).bold_line_style(GRID_COLOR))
            .label_style(FONT)
            .y_labels(5)
            .x_label_formatter(&|time_s| format!("{time_s:.0} s"))
            .y_label_formatter(&|value| format!("{value:.0}{unit}"))
            .draw()?;
        Ok(chart)
    }
}

/// Draws `labels` in the right margin, where they hide no data.
fn draw_legend(chart: &Chart<'_, '_>, labels: Vec<(String, RGBColor)>) -> Result<()> {
    let corner = (chart.x_range().end, chart.y_range().end);
    for ((name, color), y) in labels.into_iter().zip((16..).step_by(24)) {
        let key = Rectangle::new([(14, y - 1), (32, y + 2)], color.filled());
        let text = Text::new(name, (38, y - 6), FONT);
        chart.plotting_area().draw(&(EmptyElement::at(corner) + key + text))?;
    }
    Ok(())
}
