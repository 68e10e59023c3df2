//! Puts the leading coordinator's verdicts into words.

use onecopy_wire::health::{Evidence, Finding, Resource, Shortfall, State};

use crate::{ServerState, Status, Warning};

/// One for each server that is not up, but for those whose silence has a warning of its own.
pub(crate) fn warnings(status: &Status) -> impl Iterator<Item = Warning> {
    let is_away = |it: &Finding| {
        let mut servers = status.servers.iter().filter(|server| server.id == it.server);
        servers.any(|it| matches!(it.state, ServerState::Down | ServerState::Silent))
    };
    let findings = status.coordinators.iter().flat_map(|it| &it.findings);
    findings.filter(move |it| it.evidence != Evidence::Silent || !is_away(it)).map(|it| Warning {
        code: it.code(),
        cause: format!("server {}: {}; {}", it.server, evidence(it), state(it)),
        remedy: remedy(it.evidence),
    })
}

fn evidence(&Finding { partner, evidence, .. }: &Finding) -> String {
    match evidence {
        Evidence::Silent => {
            format!("answered neither server {partner} nor the coordinators' leader")
        }
        Evidence::Cut => format!("its link with server {partner} failed, though nodes reach both"),
        Evidence::Unreached(nodes) => {
            format!("{nodes} of the nodes could not reach it, even through server {partner}")
        }
        Evidence::Lags(observers, lag) => format!(
            "its link with server {partner} failed, and {observers} of its links lagged by up to {} ms",
            lag.as_millis()
        ),
        Evidence::Narrow(rate, other) => format!(
            "blocks queued for its link at {rate} a second, while server {partner}'s could carry {other}"
        ),
        Evidence::Slow(Shortfall { resource, rate, baseline }) => {
            let work = match resource {
                Resource::FlashReads => "reads",
                Resource::DiskReads => "reads behind its flash",
                Resource::Writes => "writes",
            };
            format!("{work} queued at {rate} blocks a second, against a baseline of {baseline}")
        }
    }
}

fn state(finding: &Finding) -> String {
    match finding.state {
        State::Out => format!("it is out for {} s more", finding.back_off.as_secs() + 1),
        State::Rejoining => "it rejoins once it keeps up".into(),
        State::NotToLead | State::Up => "it mirrors again, and does not lead yet".into(),
    }
}

fn remedy(evidence: Evidence) -> &'static str {
    match evidence {
        Evidence::Silent => "check its host for pauses, and its link for lost packets",
        Evidence::Cut => "check the route and any firewall between the two",
        Evidence::Unreached(_) => {
            "check that its port takes new connections: its log, its CPU and any firewall"
        }
        Evidence::Lags(..) | Evidence::Narrow(..) => {
            "check its link's speed, losses and MTU; drain it if that takes long"
        }
        Evidence::Slow(_) => {
            "check the device and what else uses it; drain the server if it stays slow"
        }
    }
}
