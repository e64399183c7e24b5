//! The JSON API of `docs/reference/http.md`.

use crate::record::{Answer, Outcome, View, digest};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::time::Duration;

#[derive(Clone)]
pub struct Http {
    agent: ureq::Agent,
    bearer: String,
}

impl Http {
    pub fn new(token: &str, patience: Duration) -> Self {
        Http::keeping(0, token, patience)
    }

    /// Keeps this many connections open between requests.
    pub fn keeping(connections: usize, token: &str, patience: Duration) -> Self {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None);
        let config = config
            .max_idle_connections(connections)
            .timeout_global(Some(patience));
        Http {
            agent: config.build().into(),
            bearer: format!("Bearer {token}"),
        }
    }

    pub fn get(&self, node: &str, path: &str) -> Result<(u16, Value)> {
        let request = self.agent.get(format!("http://{node}{path}"));
        parse(request.header("Authorization", &self.bearer).call()?)
    }

    pub fn post(&self, node: &str, path: &str, body: impl ToString) -> Result<(u16, Value)> {
        let request = self.agent.post(format!("http://{node}{path}"));
        parse(
            request
                .header("Authorization", &self.bearer)
                .send(body.to_string())?,
        )
    }

    pub fn query(&self, node: &str, sql: &str) -> Result<Value> {
        let (status, answer) = self.post(node, "/v1/query", json!({ "query": sql }))?;
        ensure!(status == 200, "{sql}: {answer}");
        Ok(answer)
    }

    pub fn view(&self, node: &str, view: View) -> Result<Answer> {
        let answer = self.query(node, &view.sql())?;
        let columns = list(&answer["columns"])?;
        let row = |row: &Value| {
            columns
                .iter()
                .map(|name| cell(row, name.as_str().unwrap_or_default()))
                .collect()
        };
        let rows = list(&answer["rows"])?
            .iter()
            .map(row)
            .collect::<Result<_>>()?;
        Ok(Answer {
            view,
            offset: number(&answer["offset"])?,
            rows,
        })
    }
}

fn parse(mut response: ureq::http::Response<ureq::Body>) -> Result<(u16, Value)> {
    let body = response
        .body_mut()
        .with_config()
        .limit(64 << 20)
        .read_to_vec()?;
    Ok((
        response.status().as_u16(),
        serde_json::from_slice(&body).unwrap_or_default(),
    ))
}

pub fn list(value: &Value) -> Result<&Vec<Value>> {
    value
        .as_array()
        .with_context(|| format!("{value} is not a list"))
}

pub fn number(value: &Value) -> Result<u64> {
    let parsed = value.as_u64().or_else(|| value.as_str()?.parse().ok());
    parsed.with_context(|| format!("{value} is not a number"))
}

/// A column as the record keeps it.
pub fn cell(row: &Value, column: &str) -> Result<u64> {
    if !matches!(column, "who" | "owner" | "data") {
        return number(&row[column]);
    }
    let hex = row[column].as_str().context("bytes are not a string")?;
    let bytes = (0..hex.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&hex[at..at + 2], 16));
    Ok(digest(&bytes.collect::<Result<Vec<_>, _>>()?))
}

/// `None` if the answer settles nothing, so that the request must be repeated.
pub fn outcome(answer: &Value) -> Result<Option<Outcome>> {
    let text = |field: &str| {
        answer[field]
            .as_str()
            .map(String::from)
            .with_context(|| format!("no {field} in {answer}"))
    };
    Ok(Some(match answer["outcome"].as_str() {
        None | Some("pending") => return Ok(None),
        Some("committed") => Outcome::Committed {
            offset: number(&answer["offset"])?,
            value: number(&answer["value"])?,
        },
        Some("rejected") => Outcome::Rejected(text("error")?),
        Some("failed") => Outcome::Failed(text("message")?),
        Some("refused") => Outcome::Refused(text("code")?),
        Some(_) => bail!("a recent request has the outcome {answer}"),
    }))
}
