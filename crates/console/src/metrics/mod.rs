//! Prometheus metrics. They are worked out for each scrape, so nothing is kept between scrapes.

mod cluster;
mod node;
#[cfg(test)]
mod page;

use prometheus::core::Collector;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};

pub(crate) use self::cluster::{alerts, cluster};
pub(crate) use self::node::{node, process};

const VALID: &str = "names and labels are constants";

#[derive(Default)]
pub(crate) struct Metrics {
    registry: Registry,
    /// For the manual. The registry leaves out a metric that has no series.
    #[cfg(test)]
    rows: String,
}

impl Metrics {
    pub fn finish(self) -> String {
        TextEncoder.encode_to_string(&self.registry.gather()).expect(VALID)
    }

    fn register(&mut self, collector: impl Collector + 'static) {
        self.registry.register(Box::new(collector)).expect(VALID);
    }

    fn one(&mut self, name: &str, help: &str, value: f64) {
        self.family(name, help, [], [([], value)]);
    }

    /// One series for each item, told apart by one label.
    fn each<T>(
        &mut self,
        (label, items): (&str, &[(String, T)]),
        name: &str,
        help: &str,
        value: impl Fn(&T) -> f64,
    ) {
        let series = items.iter().map(|(key, item)| ([key.as_str()], value(item)));
        self.family(name, help, [label], series);
    }

    /// A name that ends in `_total` is a counter, and any other a gauge.
    fn family<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
        series: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        #[cfg(test)]
        self.rows.push_str(&page::row(name, &labels, help));
        let (options, series) = (Opts::new(name, help).namespace("seine"), series.into_iter());
        if name.ends_with("_total") {
            let counters = CounterVec::new(options, &labels).expect(VALID);
            series.for_each(|(values, value)| counters.with_label_values(&values).inc_by(value));
            self.register(counters);
        } else {
            let gauges = GaugeVec::new(options, &labels).expect(VALID);
            series.for_each(|(values, value)| gauges.with_label_values(&values).set(value));
            self.register(gauges);
        }
    }
}

fn seconds(ns: u64) -> f64 {
    ns as f64 / 1e9
}
