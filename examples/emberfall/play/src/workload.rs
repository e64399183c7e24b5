//! Workload files: what world to build and what its players do.
//!
//! A `Workload` that was parsed is valid, so nothing that uses one checks it again. Every error
//! names the key at fault.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::time::Duration;

/// The world whose proportions all others keep.
const STANDARD_PLAYERS: f64 = 40_000.0;
const STANDARD_MAP_CELLS: f64 = 100.0;
const MAP_CELLS_MAX: u32 = 4096;
/// The module takes this many victims in one attack.
const ATTACK_TARGETS_MAX: u32 = 2000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub seed: u64,
    pub players: u32,
    pub calls_per_player: f64,
    #[serde(default)]
    pub world: World,
    pub mix: Mix,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct World {
    map_cells: Option<u32>,
    pub view_radius: u32,
    pub towns: u32,
    pub town_share: f64,
    pub town_zipf: f64,
    pub town_cells: u32,
    pub districts: u32,
    pub items_per_character: f64,
    pub items_zipf: f64,
    pub largest_guild: u32,
    pub hot_market_watchers: f64,
    /// This share of the players calls `busy_rate` times as often as the others.
    pub busy_share: f64,
    pub busy_rate: f64,
    pub links: Vec<Link>,
}

impl Default for World {
    fn default() -> Self {
        Self {
            map_cells: None,
            view_radius: 1,
            towns: 40,
            town_share: 0.2,
            town_zipf: 1.0,
            town_cells: 6,
            districts: 1,
            items_per_character: 25.0,
            items_zipf: 0.0,
            largest_guild: 500,
            hot_market_watchers: 0.2,
            busy_share: 0.0,
            busy_rate: 1.0,
            links: Vec::new(),
        }
    }
}

/// A poor connection, which a share of the players has.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub share: f64,
    #[serde(default)]
    pub rtt_ms: f64,
    pub kbit_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum CallKind {
    Move,
    Attack,
    Gather,
    Craft,
    Trade,
    Market,
    Guild,
    Failing,
}

/// The weights of the calls. One that is left out is never made.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Mix {
    r#move: f64,
    attack: f64,
    gather: f64,
    craft: f64,
    trade: f64,
    market: f64,
    guild: f64,
    failing: f64,
}

impl Mix {
    pub fn weights(&self) -> [(CallKind, f64); 8] {
        [
            (CallKind::Move, self.r#move),
            (CallKind::Attack, self.attack),
            (CallKind::Gather, self.gather),
            (CallKind::Craft, self.craft),
            (CallKind::Trade, self.trade),
            (CallKind::Market, self.market),
            (CallKind::Guild, self.guild),
            (CallKind::Failing, self.failing),
        ]
    }

    fn check(&self) -> Result<()> {
        for (kind, weight) in self.weights() {
            within(&format!("mix.{kind:?}").to_lowercase(), weight, 0.0, 1e9)?;
        }
        let any = self.weights().iter().any(|(_, weight)| *weight > 0.0);
        ensure!(any, "`mix` needs a call with a weight above 0");
        Ok(())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: f64,
    #[serde(default = "one")]
    pub rate: f64,
    /// This share of players keeps its usual rate, whatever `rate` is.
    #[serde(default)]
    pub calm_share: f64,
    /// Stands in for the workload's mix during this phase.
    pub mix: Option<Mix>,
    pub online: Option<f64>,
    #[serde(default)]
    pub hot_market_changes_per_s: f64,
    #[serde(default)]
    pub slow_clients: u32,
    #[serde(default)]
    pub slow_seconds: f64,
    #[serde(default)]
    pub reconnects_per_s: f64,
    #[serde(default)]
    pub reconnect_all: bool,
    #[serde(default)]
    pub flash_crowd: u32,
    #[serde(default)]
    pub timers: Vec<Timers>,
    #[serde(default = "one")]
    pub attack_targets: u32,
    #[serde(default)]
    pub align_ms: f64,
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timers {
    pub per_s: f64,
    #[serde(default = "one")]
    pub rows: u32,
}

impl Workload {
    /// Reads a workload file's text, and applies `--players` and `--seed` to it.
    pub fn parse(text: &str, players: Option<u32>, seed: Option<u64>) -> Result<Self> {
        let document = toml::Deserializer::parse(text.trim_start_matches('\u{feff}'))?;
        let mut workload: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            let (key, cause) = (error.path().to_string(), error.inner().message());
            match key.as_str() {
                "." => anyhow::anyhow!("{cause}"),
                _ => anyhow::anyhow!("`{key}`: {cause}"),
            }
        })?;
        workload.check()?;
        workload.seed = seed.unwrap_or(workload.seed);
        if let Some(players) = players {
            workload.scale_to(players);
            workload.check().context("with --players")?;
        }
        Ok(workload)
    }

    /// The side of the map.
    pub fn map_cells(&self) -> u32 {
        let area = f64::from(self.players) / STANDARD_PLAYERS;
        let side = self.world.map_cells;
        side.unwrap_or_else(|| scale_side(STANDARD_MAP_CELLS, area))
    }

    pub fn duration(&self) -> Duration {
        Duration::from_secs_f64(self.phases.iter().map(|phase| phase.seconds).sum())
    }

    /// The share of players who are connected when `phase` starts, and when it ends.
    pub fn online(&self, phase: usize) -> (f64, f64) {
        let by_end_of = |last: usize| {
            let mut earlier = self.phases[..=last].iter().rev();
            earlier.find_map(|phase| phase.online).unwrap_or(1.0)
        };
        (by_end_of(phase.saturating_sub(1)), by_end_of(phase))
    }

    fn scale_to(&mut self, players: u32) {
        let factor = f64::from(players) / f64::from(self.players);
        // A trouble that the file asks for stays, however small the world.
        let scale = |count: u32| ((f64::from(count) * factor).round() as u32).max(count.min(1));
        self.players = players;
        if let Some(side) = &mut self.world.map_cells {
            *side = scale_side(f64::from(*side), factor);
        }
        for phase in &mut self.phases {
            phase.slow_clients = scale(phase.slow_clients).min(players);
            phase.flash_crowd = scale(phase.flash_crowd).min(players);
            phase.reconnects_per_s *= factor;
            for timers in &mut phase.timers {
                timers.per_s *= factor;
            }
        }
    }

    fn check(&self) -> Result<()> {
        within("players", self.players, 1, 10_000_000)?;
        within("calls_per_player", self.calls_per_player, 0.0, 1e4)?;
        within("world.map_cells", self.map_cells(), 1, MAP_CELLS_MAX)?;
        self.world.check(self.players)?;
        self.mix.check()?;
        ensure!(!self.phases.is_empty(), "`phase` needs at least one entry");
        for (index, phase) in self.phases.iter().enumerate() {
            let checked = phase.check(self.players);
            checked.with_context(|| format!("in phase[{index}] ({:?})", phase.name))?;
        }
        Ok(())
    }
}

fn scale_side(side: f64, area_factor: f64) -> u32 {
    ((side * area_factor.sqrt()).round() as u32).max(1)
}

impl World {
    fn check(&self, players: u32) -> Result<()> {
        within("world.view_radius", self.view_radius, 0, 64)?;
        within("world.towns", self.towns, 0, 10_000)?;
        within("world.town_share", self.town_share, 0.0, 1.0)?;
        within("world.town_zipf", self.town_zipf, 0.0, 16.0)?;
        within("world.town_cells", self.town_cells, 1, MAP_CELLS_MAX)?;
        within("world.districts", self.districts, 1, players.min(1000))?;
        // Item ids have 32 bits, and the game needs room to make more.
        let items_max = (4e8 / f64::from(players)).floor();
        let items = self.items_per_character;
        within("world.items_per_character", items, 0.0, items_max)?;
        within("world.items_zipf", self.items_zipf, 0.0, 16.0)?;
        within(
            "world.hot_market_watchers",
            self.hot_market_watchers,
            0.0,
            1.0,
        )?;
        within("world.busy_share", self.busy_share, 0.0, 1.0)?;
        within("world.busy_rate", self.busy_rate, 1.0, 1e6)?;
        for link in &self.links {
            within("world.links.share", link.share, 0.0, 1.0)?;
            within("world.links.rtt_ms", link.rtt_ms, 0.0, 60_000.0)?;
            within("world.links.kbit_s", link.kbit_s.unwrap_or(1.0), 1.0, 1e9)?;
        }
        let shaped: f64 = self.links.iter().map(|link| link.share).sum();
        ensure!(
            shaped <= 1.0 + 1e-9,
            "the shares in `world.links` add up to {shaped}, which is more than 1"
        );
        Ok(())
    }
}

impl Phase {
    fn check(&self, players: u32) -> Result<()> {
        within("phase.seconds", self.seconds, 0.001, 604_800.0)?;
        within("phase.rate", self.rate, 0.0, 1e4)?;
        within("phase.calm_share", self.calm_share, 0.0, 1.0)?;
        within("phase.online", self.online.unwrap_or(1.0), 0.0, 1.0)?;
        let hot = self.hot_market_changes_per_s;
        within("phase.hot_market_changes_per_s", hot, 0.0, 1e7)?;
        within("phase.slow_clients", self.slow_clients, 0, players)?;
        let stall_min = if self.slow_clients > 0 { 0.001 } else { 0.0 };
        within(
            "phase.slow_seconds",
            self.slow_seconds,
            stall_min,
            604_800.0,
        )?;
        within("phase.reconnects_per_s", self.reconnects_per_s, 0.0, 1e7)?;
        within("phase.flash_crowd", self.flash_crowd, 0, players)?;
        let targets = self.attack_targets;
        within("phase.attack_targets", targets, 1, ATTACK_TARGETS_MAX)?;
        within("phase.align_ms", self.align_ms, 0.0, 60_000.0)?;
        for timers in &self.timers {
            within("phase.timers.per_s", timers.per_s, 0.0, 1e6)?;
            within(
                "phase.timers.rows",
                timers.rows,
                1,
                emberfall_module::PATROL_MONSTERS_MAX,
            )?;
        }
        self.mix.as_ref().map_or(Ok(()), Mix::check)
    }
}

fn within<T: PartialOrd + std::fmt::Display>(key: &str, value: T, min: T, max: T) -> Result<()> {
    ensure!(
        value >= min && value <= max,
        "`{key}` must be between {min} and {max}, but is {value}"
    );
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const PEAK: &str = include_str!("../../../../workloads/peak.toml");

    fn error_with(from: &str, to: &str) -> String {
        assert!(PEAK.contains(from));
        let error = Workload::parse(&PEAK.replacen(from, to, 1), None, None).unwrap_err();
        format!("{error:#}")
    }

    #[test]
    fn every_standard_file_parses() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads");
        for file in std::fs::read_dir(folder).unwrap() {
            let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
            Workload::parse(&text, None, None).unwrap();
            Workload::parse(&text, Some(10), Some(7)).unwrap();
        }
    }

    #[test]
    fn errors_name_the_key() {
        for (from, to, key) in [
            ("town_share = 0.2", "town_share = 1.2", "world.town_share"),
            ("town_share = 0.2", "town_share = nan", "world.town_share"),
            ("town_share = 0.2", "town_shar = 0.2", "town_shar"),
            ("towns = 40", "towns = -1", "world.towns"),
            ("towns = 40", "towns = \"many\"", "world.towns"),
            ("players = 40000", "", "players"),
            ("players = 40000", "players = 0", "players"),
            ("craft = 5", "craft = -5", "mix.craft"),
            ("craft = 5", "dance = 5", "dance"),
            ("seconds = 20", "seconds = 0", "phase.seconds"),
            ("slow_seconds = 10", "", "phase.slow_seconds"),
            ("rows = 1", "rows = 0", "phase.timers.rows"),
        ] {
            let error = error_with(from, to);
            assert!(error.contains(key), "{to}: {error}");
        }
    }

    #[test]
    fn a_windows_file_reads_like_a_clean_one() {
        let windows = format!("\u{feff}{}", PEAK.replace('\n', "\r\n"));
        let read = |text| format!("{:?}", Workload::parse(text, None, None).unwrap());
        assert_eq!(read(&windows), read(PEAK));
    }

    #[test]
    fn players_scale_the_area_timers_and_troubles_but_not_towns() {
        let workload = Workload::parse(PEAK, Some(10_000), None).unwrap();
        assert_eq!(workload.map_cells(), 50);
        assert_eq!((workload.world.towns, workload.world.town_cells), (40, 6));
        assert_eq!(workload.phases[0].timers[0].per_s, 500.0);
        assert_eq!(workload.phases[1].hot_market_changes_per_s, 200.0);
        assert_eq!(workload.phases[2].slow_clients, 125);
        assert_eq!(workload.phases[3].reconnects_per_s, 50.0);
    }

    #[test]
    fn the_online_share_persists_and_the_first_phase_starts_there() {
        let text = PEAK
            .replace("name = \"steady\"", "name = \"steady\"\nonline = 0.5")
            .replace("slow_clients", "online = 0.8\nslow_clients");
        let workload = Workload::parse(&text, None, None).unwrap();
        let shares: Vec<_> = (0..4).map(|phase| workload.online(phase)).collect();
        assert_eq!(shares, [(0.5, 0.5), (0.5, 0.5), (0.5, 0.8), (0.8, 0.8)]);
    }
}
