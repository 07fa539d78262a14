//! Draws panels of lines over one time axis, as SVG that needs nothing but itself.

const WIDTH: f64 = 1_000.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = 820.0;
const PANEL_HEIGHT: f64 = 130.0;
const ROW: f64 = 17.0;
/// About how wide a character of a label is.
const CHARACTER: f64 = 6.6;
/// Told apart by most people with a colour deficiency.
const COLOURS: [&str; 6] = ["#0072b2", "#d55e00", "#009e73", "#56b4e9", "#e69f00", "#cc79a7"];

pub struct Series {
    pub name: String,
    /// Seconds and values. A line breaks where there is none, and `f64::MAX` means "never".
    pub points: Vec<(f64, Option<f64>)>,
}

#[derive(Clone, Copy)]
pub enum Scale {
    Linear,
    Logarithmic,
}

pub struct Chart {
    seconds: f64,
    /// Where the next thing goes.
    top: f64,
    parts: Vec<String>,
}

impl Chart {
    pub fn new(title: &str, seconds: f64) -> Self {
        let mut chart = Self { seconds, top: 44.0, parts: vec![] };
        chart.text(LEFT, 28.0, r#"font-size="18" font-weight="bold""#, title);
        chart
    }

    /// A bar for each event's name, start and end, in as few rows as they fit.
    pub fn events<'a>(&mut self, events: impl Iterator<Item = (&'a str, f64, f64)>) {
        let mut rows: Vec<f64> = vec![];
        for (name, from, until) in events {
            let (left, width) = (self.x(from), (self.x(until) - self.x(from)).max(2.0));
            let row = rows.iter().position(|taken| *taken <= left).unwrap_or(rows.len());
            rows.resize(rows.len().max(row + 1), 0.0);
            rows[row] = left + width.max(name.len() as f64 * CHARACTER + 4.0) + 4.0;
            let y = self.top + row as f64 * ROW;
            self.parts.push(format!(
                r##"<rect x="{left:.1}" y="{y}" width="{width:.1}" height="15" fill="#d9dee6"/>"##
            ));
            self.text(left + 3.0, y + 11.5, "", name);
        }
        self.top += rows.len() as f64 * ROW;
    }

    pub fn panel(&mut self, title: &str, scale: Scale, series: &[Series]) {
        self.text(LEFT, self.top + 22.0, r#"font-weight="bold" font-size="13""#, title);
        let (top, bottom) = (self.top + 32.0, self.top + 32.0 + PANEL_HEIGHT);
        let values = || series.iter().flat_map(|it| &it.points).filter_map(|it| it.1);
        let ticks = scale.ticks(values().filter(|value| *value < f64::MAX));
        let (low, high) = (ticks[0], ticks[ticks.len() - 1]);
        let y = |value: f64| bottom - PANEL_HEIGHT * scale.share(value.clamp(low, high), low, high);
        for tick in ticks {
            self.rule(LEFT, y(tick), RIGHT, y(tick));
            self.text(LEFT - 6.0, y(tick) + 4.0, r#"text-anchor="end""#, &number(tick));
        }
        for second in round_steps(0.0, self.seconds, 10.0)
            .into_iter()
            .filter(|it| *it <= self.seconds)
            .collect::<Vec<_>>()
        {
            self.rule(self.x(second), top, self.x(second), bottom);
            self.text(
                self.x(second),
                bottom + 15.0,
                r#"text-anchor="middle""#,
                &format!("{} s", number(second)),
            );
        }
        let drawn = series.iter().filter(|it| it.points.iter().any(|point| point.1.is_some()));
        let mut legend = top + 8.0;
        for (series, colour) in drawn.zip(COLOURS.iter().cycle()) {
            self.line(series, colour, &y);
            self.parts.push(format!(
                r#"<path d="M{} {legend}h18" stroke="{colour}" stroke-width="3"/>"#,
                RIGHT + 12.0
            ));
            self.text(RIGHT + 36.0, legend + 4.0, "", &series.name);
            legend += ROW;
        }
        if values().any(|value| value == f64::MAX) {
            self.text(RIGHT + 16.0, legend + 4.0, "", "●  never finished");
        }
        self.top = bottom + 20.0;
    }

    pub fn finish(self) -> String {
        let (height, parts) = (self.top + 8.0, self.parts.join("\n"));
        format!(
            r##"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="12" fill="#222">
<rect width="100%" height="100%" fill="white"/>
{parts}
</svg>
"##
        )
    }

    fn line(&mut self, series: &Series, colour: &str, y: &dyn Fn(f64) -> f64) {
        let (mut path, mut joined) = (String::new(), false);
        for &(second, value) in &series.points {
            let x = self.x(second);
            match value {
                Some(never @ f64::MAX) => {
                    self.parts.push(format!(
                        r#"<circle cx="{x:.1}" cy="{:.1}" r="2" fill="{colour}"/>"#,
                        y(never)
                    ));
                }
                Some(value) if joined => path += &format!("L{x:.1} {:.1}", y(value)),
                Some(value) => path += &format!("M{x:.1} {:.1}h0", y(value)),
                None => {}
            }
            joined = value.is_some_and(|value| value < f64::MAX);
        }
        let style =
            r#"fill="none" stroke-width="1.6" stroke-linecap="round" stroke-linejoin="round""#;
        self.parts.push(format!(r#"<path d="{path}" stroke="{colour}" {style}/>"#));
    }

    fn x(&self, second: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * second / self.seconds
    }

    fn rule(&mut self, x1: f64, y1: f64, x2: f64, y2: f64) {
        self.parts
            .push(format!(r##"<path d="M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}" stroke="#e4e4e4"/>"##));
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
        self.parts.push(format!(r#"<text x="{x:.1}" y="{y:.1}" {style}>{text}</text>"#));
    }
}

impl Scale {
    /// At least two round values, from below the least of `values` to above the greatest.
    fn ticks(self, values: impl Iterator<Item = f64>) -> Vec<f64> {
        match self {
            Scale::Linear => {
                let (low, high) =
                    values.fold((0.0, 0.0), |(low, high), it| (it.min(low), it.max(high)));
                round_steps(low, high.max(low + 1.0), 4.0)
            }
            Scale::Logarithmic => {
                let high = values.fold(100.0, f64::max).log10().ceil() as i32;
                (0..=high).map(|power| 10f64.powi(power)).collect()
            }
        }
    }

    fn share(self, value: f64, low: f64, high: f64) -> f64 {
        match self {
            Scale::Linear => (value - low) / (high - low),
            Scale::Logarithmic => (value / low).ln() / (high / low).ln(),
        }
    }
}

/// About `count` multiples of 1, 2 or 5 times a power of ten, which together cover the range.
fn round_steps(low: f64, high: f64, count: f64) -> Vec<f64> {
    let rough = (high - low) / count;
    let power = 10f64.powf(rough.log10().floor());
    let step = [1.0, 2.0, 5.0]
        .map(|it| it * power)
        .into_iter()
        .find(|it| *it >= rough)
        .unwrap_or(10.0 * power);
    ((low / step).floor() as i64..=(high / step).ceil() as i64).map(|it| it as f64 * step).collect()
}

fn number(value: f64) -> String {
    format!("{}", (value * 1e6).round() / 1e6 + 0.0)
}
