//! The other ways to write a name that a spreadsheet takes for a date or a time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::LazyLock;

use itertools::{Itertools, iproduct};
use jiff::ToSpan;
use jiff::civil::{self, date};

use super::looks::plain;

/// As spreadsheets write them in English, German, French, Spanish, Italian, Portuguese, Dutch, Polish and Russian.
const MONTHS: [&str; 12] = [
    "jan january jän janv ene gen sty янв",
    "feb february févr fev lut фев",
    "mar march mär mrz mars mrt мар",
    "apr april avr abr kwi апр",
    "may mai mag mei maj май",
    "jun june juin giu cze июн",
    "jul july juil lug lip июл",
    "aug august août ago sie авг",
    "sep september sept set wrz сен",
    "oct october okt ott out paź окт",
    "nov november lis ноя",
    "dec december dez déc dic gru дек",
];
const MIDNIGHTS: [&str; 6] = [" 00:00:00", "T00:00:00", " 00:00", " 0:00", " 0:00:00", " 12:00:00 AM"];
/// A date in a cell for numbers shows as its days since this one.
const DAY_ZERO: civil::Date = date(1899, 12, 30);
const YEARS: Range<i16> = 2020..2050;
/// The days of those years.
const SERIALS: Range<i32> = 43_831..54_789;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Date {
    year: Option<i16>,
    month: i8,
    day: Option<i8>,
}

pub fn other_forms(name: &str) -> Vec<String> {
    let stamps = other_stamps(name).unwrap_or_default();
    let name = MIDNIGHTS.iter().find_map(|it| name.strip_suffix(it)).unwrap_or(name);
    let mut forms =
        readings(name).into_iter().flat_map(Date::relatives).unique().flat_map(Date::spellings).collect_vec();
    forms.extend(readings(name).into_iter().flat_map(Date::in_any_year));
    forms.extend(stamps);
    forms.extend(in_other_centuries(name));
    // 01/02/2027 and 02/01/2027 are two days to whoever writes both.
    let start = |text: &str| parts(text).map_while(|it| it.parse::<i8>().ok()).next_tuple::<(_, _)>();
    if let Some((first, second)) = start(name).filter(|(first, second)| first != second) {
        let is_dated = |text: &str| first.max(second) > 12 && parts(text).any(|it| it.len() == 4);
        forms.retain(|it| start(it) != Some((second, first)) || is_dated(name) || is_dated(it));
    }
    forms.extend(other_times(name).unwrap_or_default());
    forms
}

/// A spreadsheet saves `3017-01` as `Jan-17`, as it does that month of any century.
fn in_other_centuries(name: &str) -> Vec<String> {
    let has_century = parts(name).any(|it| number(it, 4..5).is_some());
    let is_named = |text: &str| parts(text).any(|it| it.contains(char::is_alphabetic));
    let mut forms = Vec::new();
    for date in readings(name).into_iter().filter(|it| it.day.is_none() && has_century != is_named(name)) {
        let Some(year) = date.year.map(|it| it % 100) else { continue };
        if has_century {
            let (near, spelt) = (Date { year: Some(2000 + year), ..date }, (2000 + year).to_string());
            forms.extend(near.spellings().into_iter().filter(|it| is_named(it) && !it.contains(&spelt)));
            continue;
        }
        for (y, m, by) in iproduct!((1900 + year..10_000).step_by(100), widths(date.month), ['-', '/']) {
            forms.extend([format!("{y}{by}{m}"), format!("{m}{by}{y}")]);
        }
    }
    forms
}

fn parts(name: &str) -> impl Iterator<Item = &str> {
    let words = name.split(['-', '/', '.', ' ', ',', '年', '月', '日']);
    words
        .flat_map(|it| it.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()))
        .flat_map(str::from_utf8)
}

fn number(part: &str, digits: Range<usize>) -> Option<i16> {
    part.parse().ok().filter(|_| digits.contains(&part.len()))
}

fn readings(name: &str) -> Vec<Date> {
    if let Some(days) = name.parse().ok().filter(|it| SERIALS.contains(it)) {
        let day = DAY_ZERO + i32::days(days);
        return vec![Date { year: Some(day.year()), month: day.month(), day: Some(day.day()) }];
    }
    let parts = parts(name).take(4).collect_vec();
    let read = |order: &&str| {
        let part = |letter| order.find(letter).map(|at| parts[at]);
        let year = part('y').map(|it| number(it, 2..3).map(|it| 2000 + it));
        let year = year.or(part('Y').map(|it| number(it, 4..5).filter(|it| *it >= 1900)));
        let day = part('d').map(|it| number(it, 1..3).filter(|it| (1..=31).contains(it)).map(|it| it as i8));
        let is_ambiguous = *order == "ym" && number(parts[1], 1..3).is_some();
        if year == Some(None) || day == Some(None) || is_ambiguous {
            return None;
        }
        Some(Date { year: year.flatten(), month: month(part('m')?)?, day: day.flatten() })
    };
    // A second save takes `Jan-27` for a day, and writes `27-Jan`.
    let orders = ["Ymd", "mdY", "dmY", "mdy", "dmy", "Ym", "mY", "my", "ym", "md", "dm"];
    orders.iter().filter(|order| order.len() == parts.len()).filter_map(read).collect()
}

fn month(part: &str) -> Option<i8> {
    static BY_NAME: LazyLock<HashMap<String, i8>> =
        LazyLock::new(|| (1..=12).flat_map(|month| names_of(month).map(move |it| (it, month))).collect());
    let numbered = number(part, 1..3).filter(|it| (1..=12).contains(it));
    numbered.map(|it| it as i8).or_else(|| BY_NAME.get(part).copied())
}

fn names_of(month: i8) -> impl Iterator<Item = String> + Clone {
    MONTHS[month as usize - 1].split(' ').flat_map(super::rewrites::cases).map(|it| plain(&it))
}

fn widths(number: i8) -> Vec<String> {
    [format!("{number}"), format!("{number:02}")].into_iter().dedup().collect()
}

impl Date {
    /// Itself, and the same with or without what a spreadsheet fills in: a year, or the month's first day.
    fn relatives(self) -> Vec<Self> {
        match (self.year, self.day) {
            (None, _) => vec![self],
            (_, None) => vec![self, Self { day: Some(1), ..self }],
            (_, Some(1)) => vec![self, Self { year: None, ..self }, Self { day: None, ..self }],
            _ => vec![self, Self { year: None, ..self }],
        }
    }

    /// A spreadsheet gives a date with no year the one in which it is run.
    fn in_any_year(self) -> impl Iterator<Item = String> {
        let days = self.day.map_or(Vec::new(), widths);
        let years = YEARS.filter(move |_| self.year.is_none());
        iproduct!(years, widths(self.month), days, "-/.".chars()).flat_map(|(y, m, d, by)| {
            [format!("{m}{by}{d}{by}{y}"), format!("{d}{by}{m}{by}{y}"), format!("{y}{by}{m}{by}{d}")]
        })
    }

    fn spellings(self) -> Vec<String> {
        let Self { year, month, day } = self;
        let years = year.map_or(vec![String::new()], |it| vec![it.to_string(), format!("{:02}", it % 100)]);
        let years = years.iter().filter(|it| it.len() != 2 || year.is_some_and(|it| it / 100 == 20));
        let (days, mut forms) = (day.map_or(vec![String::new()], widths), Vec::new());
        for (y, m, d) in iproduct!(years, widths(month).into_iter().chain(names_of(month)), &days) {
            let join = |order: [&String; 3], by| order.into_iter().filter(|it| !it.is_empty()).join(by);
            let may_lead = y.len() == 4 || m.len() > 2 && day.is_none();
            let orders = [[&m, d, y], [d, &m, y], [y, &m, d]].into_iter().take(if may_lead { 3 } else { 2 });
            if m.len() > 2 {
                forms.extend(iproduct!(orders, ["-", "/", ".", " ", ""]).map(|(order, by)| join(order, by)));
                forms.push(join([d, &format!("{m}."), y], "-"));
                forms.extend([format!("{d}. {m} {y}").trim_end().into(), format!("{m} {d}, {y}")]);
                continue;
            }
            for form in iproduct!(orders, ["-", "/", "."]).map(|(order, by)| join(order, by)) {
                forms.extend(
                    MIDNIGHTS.iter().filter(|_| year.and(day).is_some()).map(|it| format!("{form}{it}")),
                );
                forms.push(form);
            }
            let separators = iproduct!("-/.".chars(), "-/.".chars()).filter(|_| year.and(day).is_some());
            for (a, b) in separators {
                forms.extend([format!("{m}{a}{d}{b}{y}"), format!("{d}{a}{m}{b}{y}")]);
                forms.extend((y.len() == 4).then(|| format!("{y}{a}{m}{b}{d}")));
            }
            let units = [(y, '年'), (&m, '月'), (d, '日')].into_iter().filter(|(it, _)| !it.is_empty());
            forms.push(units.map(|(number, unit)| format!("{number}{unit}")).collect());
        }
        let whole = year.zip(day).and_then(|(year, day)| civil::Date::new(year, month, day).ok());
        forms.extend(
            whole
                .map(|it| (it - DAY_ZERO).get_days())
                .filter(|it| SERIALS.contains(it))
                .map(|it| it.to_string()),
        );
        forms
    }
}

/// For a date with a time of day. Every row may have its own, so only the usual ways to write the date are tried.
fn other_stamps(name: &str) -> Option<Vec<String>> {
    let (date, time) = name.split_once([' ', 'T'])?;
    let mut times = other_times(time)?;
    // A spreadsheet hides the seconds, and saves what it shows.
    let minute = times
        .iter()
        .find_map(|it| it.get(..5).filter(|it| it.find(':') == Some(2) && !it.ends_with(':')))?
        .to_owned();
    let has_seconds = time.matches(':').count() == 2;
    times.extend(other_times(&minute)?.into_iter().filter(|it| has_seconds && it.matches(':').count() == 1));
    let seconds = (1..60).filter(|_| !has_seconds).map(|it| format!("{minute}:{it:02}")).collect_vec();
    let mut forms = Vec::new();
    for Date { year, month: m, day } in readings(date) {
        let (year, d) = year.zip(day)?;
        let mut dates =
            vec![format!("{year}/{m}/{d}"), format!("{year}/{m:02}/{d:02}"), format!("{d}-{m}-{year}")];
        for y in [year.to_string(), format!("{:02}", year % 100)] {
            dates.extend([format!("{m}/{d}/{y}"), format!("{m:02}/{d:02}/{y}")]);
            dates.extend("-/.".chars().map(|by| format!("{d:02}{by}{m:02}{by}{y}")));
        }
        forms.extend(iproduct!(dates, &times).map(|(date, time)| format!("{date} {time}")));
        let standard = iproduct!([' ', 'T'], times.iter().chain(&seconds));
        forms.extend(standard.map(|(by, time)| format!("{year}-{m:02}-{d:02}{by}{time}")));
    }
    Some(forms)
}

/// For a name such as `7:15`.
fn other_times(name: &str) -> Option<Vec<String>> {
    let (clock, half) = name.split_once(' ').unwrap_or((name, ""));
    let numbers: Vec<i8> =
        clock.split(':').map(|it| number(it, 1..3).map(|it| it as i8)).collect::<Option<_>>()?;
    let (hour, minute, seconds) = match numbers[..] {
        [hour, minute] | [hour, minute, 0] => (hour, minute, vec![String::new(), ":00".into()]),
        [hour, minute, second] => (hour, minute, widths(second).iter().map(|it| format!(":{it}")).collect()),
        _ => return None,
    };
    let hour = match half {
        "" => hour,
        "AM" => hour % 12,
        "PM" => hour % 12 + 12,
        _ => return None,
    };
    let clocks = [(hour, ""), ((hour + 11) % 12 + 1, if hour < 12 { " AM" } else { " PM" })];
    let write = |(hour, half)| {
        iproduct!(widths(hour), widths(minute), seconds.clone())
            .map(move |(h, m, s)| format!("{h}:{m}{s}{half}"))
    };
    Some(clocks.into_iter().flat_map(write).collect())
}
