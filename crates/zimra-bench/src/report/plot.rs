//! An SVG plot of latency over time, with the handoffs and faults marked.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{CellId, Timestamp};

use super::Observations;
use super::merge::Merge;
use super::metrics::Distribution;
use crate::samples::{Sample, SampleKind, read_values};

const SIZE_PIXELS: (u32, u32) = (1000, 820);
const INTERVAL_COUNT: usize = 336;
const PANELS: [(&str, &[SampleKind]); 3] = [
    ("Local send, ms", &[SampleKind::LocalSend]),
    ("Far send, ms", &[SampleKind::FarSend]),
    ("Feed load, ms", &[SampleKind::FeedPage, SampleKind::FeedRefresh]),
];
const QUANTILES: [(&str, f64, RGBColor); 3] = [
    ("maximum", 1.0, RGBColor(170, 170, 170)),
    ("p99", 0.99, RGBColor(213, 94, 0)),
    ("median", 0.5, RGBColor(0, 114, 178)),
];
const HANDOFF_COLOR: RGBColor = RGBColor(0, 158, 115);
const FAULT_COLOR: RGBColor = RGBColor(204, 121, 167);
const FONT: (&str, u32) = ("sans-serif", 15);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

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
        let (upper_area, lower_area) = root.split_vertically(79.percent_height());
        let handoff_counts = self.count_handoffs();
        let areas = upper_area.split_evenly((PANELS.len(), 1));
        for ((area, (title, _)), latencies) in areas.iter().zip(PANELS).zip(self.read_latencies()?)
        {
            self.draw_latencies(area, title, &latencies, &handoff_counts)?;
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
                    PANELS.iter().position(|(_, kinds)| kinds.contains(&sample.kind))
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
        latencies: &[Distribution],
        handoff_counts: &[u32],
    ) -> Result<()> {
        let list_points = |quantile| {
            (0u32..).zip(latencies).filter_map(move |(index, distribution)| {
                let time_s = (f64::from(index) + 0.5) * self.get_interval_s();
                Some((time_s, distribution.get_quantile_ms(quantile)?))
            })
        };
        let top_ms = 1.1 * list_points(1.0).map(|(_, latency_ms)| latency_ms).fold(1.0, f64::max);
        let mut chart = create_builder(area, 20)
            .build_cartesian_2d(0.0..self.to_offset_s(self.measurement.end), 0.0..top_ms)?;
        let format_label = &|value: &f64| format!("{value:.0}");
        (chart.configure_mesh().max_light_lines(0).label_style(FONT).y_desc(title).y_labels(6))
            .x_label_formatter(format_label)
            .y_label_formatter(format_label)
            .draw()?;
        chart.draw_series(self.list_bars(handoff_counts, |_| top_ms, HANDOFF_COLOR.mix(0.15)))?;
        for (name, quantile, color) in QUANTILES {
            let series = chart.draw_series(LineSeries::new(list_points(quantile), color))?;
            series.label(name).legend(move |position| create_legend_key(position, color));
        }
        let mut legend = chart.configure_series_labels();
        Ok(legend
            .label_font(FONT)
            .background_style(WHITE.mix(0.8))
            .position(SeriesLabelPosition::UpperLeft)
            .draw()?)
    }

    fn draw_events(&self, area: &Area<'_>, handoff_counts: &[u32]) -> Result<()> {
        let to_rate = |count: u32| f64::from(count) / self.get_interval_s();
        let top_rate = 1.3 * handoff_counts.iter().copied().map(to_rate).fold(1.0, f64::max);
        let mut chart = create_builder(area, 45)
            .build_cartesian_2d(0.0..self.to_offset_s(self.measurement.end), 0.0..top_rate)?;
        let format_label = &|value: &f64| format!("{value:.0}");
        (chart
            .configure_mesh()
            .max_light_lines(0)
            .label_style(FONT)
            .y_desc("Handoffs/s")
            .y_labels(4))
        .x_label_formatter(format_label)
        .y_label_formatter(format_label)
        .x_desc("Time, s")
        .draw()?;
        let faults = self.observations.faults.iter().map(|fault| {
            let [start_s, end_s] = [fault.start, fault.end].map(|time| self.to_offset_s(time));
            Rectangle::new([(start_s, 0.9 * top_rate), (end_s, top_rate)], FAULT_COLOR.filled())
        });
        let series = chart.draw_series(faults)?;
        series.label("fault").legend(|position| create_legend_key(position, FAULT_COLOR));
        let series =
            chart.draw_series(self.list_bars(handoff_counts, to_rate, HANDOFF_COLOR.into()))?;
        series.label("handoffs").legend(|position| create_legend_key(position, HANDOFF_COLOR));
        let mut legend = chart.configure_series_labels();
        Ok(legend
            .label_font(FONT)
            .background_style(WHITE.mix(0.8))
            .position(SeriesLabelPosition::UpperLeft)
            .draw()?)
    }
}

fn create_builder<'a, 'b>(
    area: &'a Area<'b>,
    x_label_pixels: u32,
) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(10).x_label_area_size(x_label_pixels).y_label_area_size(60);
    builder
}

fn create_legend_key((x, y): (i32, i32), color: RGBColor) -> Rectangle<(i32, i32)> {
    Rectangle::new([(x, y - 2), (x + 20, y + 2)], color.filled())
}
