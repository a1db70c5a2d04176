//! A real Prometheus, with the rules of `deploy/alerts.yml`. `PROMETHEUS` names the program, if it is not on the path.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use serde_json::{Value, json};
use tessel_client::Endpoint;
use tessel_node::devnet::free_addresses;

pub const RULES: &str = include_str!("../../../../deploy/alerts.yml");
/// How often Debian's Prometheus scrapes and evaluates, as it is installed.
const INTERVAL: Duration = Duration::from_secs(15);

pub struct Prometheus {
    process: Child,
    api: Endpoint,
}

/// The rules with every duration divided by `speed`. Those stand in brackets, or after `for:`.
fn hastened(speed: u32) -> String {
    let word = |word: &str| {
        let (text, end) = word.split_at(word.trim_end_matches([']', '\n']).len());
        let units = [('s', 1_000), ('m', 60_000), ('h', 3_600_000)];
        let ms =
            units.iter().find_map(|(unit, ms)| Some(text.strip_suffix(*unit)?.parse::<u32>().ok()? * ms));
        ms.filter(|_| speed > 1 && !end.is_empty()).map_or(word.into(), |ms| format!("{}ms{end}", ms / speed))
    };
    RULES.split_inclusive([' ', '[', ']', '\n']).map(word).collect()
}

impl Prometheus {
    /// `targets` are nodes' names and addresses.
    pub fn start(folder: &Path, speed: u32, targets: &[(String, String)]) -> Self {
        let every = format!("{}ms", (INTERVAL / speed).as_millis());
        let target =
            |(name, address): &(_, _)| json!({ "targets": [address], "labels": { "instance": name } });
        let config = json!({
            "global": { "scrape_interval": every, "evaluation_interval": every },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{ "job_name": "tessel", "static_configs": Vec::from_iter(targets.iter().map(target)) }],
        });
        fs::write(folder.join("prometheus.yml"), config.to_string()).unwrap();
        fs::write(folder.join("alerts.yml"), hastened(speed)).unwrap();
        let address = free_addresses(1).unwrap()[0];
        let process = Command::new(std::env::var("PROMETHEUS").unwrap_or("prometheus".into()))
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(folder)
            .stderr(File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/prometheus.log")).unwrap())
            .spawn()
            .expect("install prometheus to run this test");
        Self { process, api: Endpoint::new(&format!("http://{address}")).unwrap() }
    }

    pub async fn get(&self, path: &str, parameters: &[(&str, &str)]) -> Value {
        let url = reqwest::Url::parse_with_params("http://any", parameters).unwrap();
        let answer = self.api.get(&format!("/api/v1/{path}?{}", url.query().unwrap_or_default())).await;
        let mut answer: Value = answer.expect("Prometheus does not answer: see target/tmp/prometheus.log");
        assert_eq!(answer["status"], "success", "{parameters:?}: {answer}");
        answer["data"].take()
    }

    /// Each series' labels, and its value now.
    pub async fn query(&self, expression: &str) -> Vec<(Value, f64)> {
        let data = self.get("query", &[("query", expression)]).await;
        let read = |it: &Value| (it["metric"].clone(), it["value"][1].as_str().unwrap().parse().unwrap());
        data["result"].as_array().unwrap().iter().map(read).collect()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
