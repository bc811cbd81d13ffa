//! The report's timelines as SVG documents.

use anyhow::Result;
use plotters::prelude::*;

use super::{Interval, LagSample, Report};
use crate::faults::FaultInterval;

const SIZE: (u32, u32) = (1000, 340);
const LEGEND_WIDTH: u32 = 210;
const FONT: (&str, u32) = ("sans-serif", 15);
/// Rows over which the labels of faults alternate, so that neighbors do not overlap.
const LABEL_ROWS: usize = 3;
/// The Tableau 10 palette, and five darker colors for workloads with many sources.
const COLORS: [u32; 15] = [
    0x4e79a7, 0xf28e2b, 0x59a14f, 0xb07aa1, 0x76b7b2, 0xedc948, 0xe15759, 0x9c755f, 0xff9da7,
    0xbab0ac, 0x1b2a49, 0x7f3b08, 0x00441b, 0x6a00a8, 0x000000,
];

struct Series {
    label: String,
    /// `(time_s, value)`.
    points: Vec<(f64, f64)>,
}

/// One plot of a report.
pub struct Plot {
    /// A file name without its extension.
    pub name: &'static str,
    pub svg: String,
}

impl Report {
    /// Draws throughput, latency and validator lag over time, with the faults marked.
    pub fn draw_plots(&self) -> Result<[Plot; 3]> {
        let list_sources = |select: fn(&Interval) -> Option<f64>| {
            self.sources.iter().map(move |(name, source)| {
                let points = source.timeline.iter();
                let points =
                    points.filter_map(|each| Some((each.time_s as f64 + 0.5, select(each)?)));
                Series { label: name.clone(), points: points.collect() }
            })
        };
        let certified = (0..).zip(&self.transfer_timeline);
        let certified = certified.map(|(second, count)| (f64::from(second) + 0.5, *count as f64));
        let certified =
            Series { label: "all certified transfers".into(), points: certified.collect() };
        let throughput =
            list_sources(|interval| Some(interval.completed as f64)).chain([certified]);
        let latency = list_sources(|interval| interval.p99_ms);
        let build_lag = |label: &str, select: fn(&LagSample) -> u64| {
            let points =
                self.validator_lag.iter().map(|sample| (sample.time_s, select(sample) as f64));
            Series {
                label: label.into(),
                points: points.filter(|point| point.0 <= self.run.duration_s).collect(),
            }
        };
        let lag = [
            build_lag("median validator", |sample| sample.median),
            build_lag("slowest validator", |sample| sample.max),
        ];
        Ok([
            self.draw_plot("throughput", "Completed per second", &Vec::from_iter(throughput))?,
            self.draw_plot("latency", "p99 latency in each second (ms)", &Vec::from_iter(latency))?,
            self.draw_plot("lag", "Validator lag (transfers)", &lag)?,
        ])
    }

    fn draw_plot(&self, name: &'static str, title: &str, series: &[Series]) -> Result<Plot> {
        let values = series.iter().flat_map(|series| &series.points).map(|point| point.1);
        // The top of the plot is left to the labels of faults.
        let (top, end_s) = (values.fold(1.0, f64::max) * 1.25, self.run.duration_s.ceil());
        let mut svg = String::new();
        {
            let root = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
            root.fill(&WHITE)?;
            let (area, legend) = root.split_horizontally(SIZE.0 - LEGEND_WIDTH);
            let mut chart = ChartBuilder::on(&area)
                .caption(title, (FONT.0, 19))
                .margin(10)
                .x_label_area_size(42)
                .y_label_area_size(70)
                .build_cartesian_2d(0.0..end_s, 0.0..top)?;
            let format_label = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
            (chart.configure_mesh())
                .max_light_lines(0)
                .bold_line_style(BLACK.mix(0.08))
                .label_style(FONT)
                .x_desc("seconds after the warm-up")
                .x_label_formatter(&format_label)
                .y_label_formatter(&format_label)
                .y_labels(6)
                .draw()?;
            for (index, FaultInterval { start_s, end_s, label }) in self.faults.iter().enumerate() {
                let corners = [(*start_s, 0.0), (*end_s, top)];
                chart.draw_series([Rectangle::new(corners, RED.mix(0.07).filled())])?;
                chart.draw_series([PathElement::new(
                    [(*start_s, 0.0), (*start_s, top)],
                    RED.mix(0.6),
                )])?;
                let text =
                    Text::new(label.clone(), (4, 3 + 14 * (index % LABEL_ROWS) as i32), FONT);
                chart.draw_series([EmptyElement::at((start_s.max(0.0), top)) + text])?;
            }
            for ((row, series), color) in (0..).zip(series).zip(COLORS.iter().cycle()) {
                let [_, red, green, blue] = color.to_be_bytes();
                let style = RGBColor(red, green, blue).stroke_width(2);
                chart.draw_series(LineSeries::new(series.points.iter().copied(), style))?;
                let y = 45 + 19 * row;
                legend.draw(&PathElement::new([(0, y), (18, y)], style))?;
                legend.draw(&Text::new(series.label.clone(), (24, y - 5), FONT))?;
            }
            root.present()?;
        }
        Ok(Plot { name, svg })
    }
}
