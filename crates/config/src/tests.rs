use super::*;

const VOTER: &str = r#"
id = 1
role = "voter"
keys = "keys"
data = "data"
[peers]
voters = [{ id = 1, address = "a:7500" }, { id = 2, address = "b:7500" }, { id = 3, address = "c:7500" }]
"#;

#[test]
fn defaults_stay_on_loopback_and_closed() {
    let config = NodeConfig::parse(VOTER).unwrap();
    assert!(config.clients.listen.ip().is_loopback());
    assert!(!config.clients.encrypted() && !config.sign_in.guests && !config.admin.public_metrics);
}

#[test]
fn listening_beyond_loopback_turns_tls_on() {
    let config =
        NodeConfig::parse(&format!("{VOTER}[clients]\nlisten = \"0.0.0.0:7400\"")).unwrap();
    assert!(config.clients.encrypted());
}

#[test]
fn a_windows_file_reads_like_a_clean_one() {
    let windows = format!("\u{feff}{}", VOTER.replace('\n', "\r\n"));
    assert_eq!(
        NodeConfig::parse(&windows).unwrap(),
        NodeConfig::parse(VOTER).unwrap()
    );
}

#[test]
fn a_written_file_reads_back() {
    let config = NodeConfig::parse(VOTER).unwrap();
    assert_eq!(
        NodeConfig::parse(&toml::to_string(&config).unwrap()).unwrap(),
        config
    );
}

#[test]
fn xdp_is_a_switch_or_a_table() {
    let device = |value: &str| {
        let text = format!("{VOTER}[clients]\nlisten = '0.0.0.0:7400'\nxdp = {value}");
        let config = NodeConfig::parse(&text).unwrap();
        let written = toml::to_string(&config).unwrap();
        assert_eq!(NodeConfig::parse(&written).unwrap(), config);
        config.clients.xdp.map(|xdp| xdp.device)
    };
    assert_eq!([device("false"), device("true")], [None, Some(None)]);
    let mac = "'02:00:5e:10:00:01'";
    let table = format!("{{ device = 'eth0', device_mac = {mac}, gateway_mac = {mac} }}");
    assert_eq!(device(&table), Some(Some("eth0".to_owned())));
}

#[test]
fn errors_name_the_key() {
    let cases = [
        (
            format!("{VOTER}[clients.xdp]\ndevice = 1"),
            "clients.xdp.device",
        ),
        (format!("{VOTER}[clients]\nxdp = true"), "clients.xdp"),
        (
            format!("{VOTER}[clients]\nthreads = \"many\""),
            "clients.threads",
        ),
        (format!("{VOTER}[clients]\nthreads = 0"), "clients.threads"),
        (format!("{VOTER}[clients]\nlisen = \"x\""), "clients.lisen"),
        (
            format!("{VOTER}[clients]\nlisten = \"nowhere\""),
            "clients.listen",
        ),
        (
            format!("{VOTER}[clients]\ncertificate = \"a.pem\""),
            "clients.private_key",
        ),
        (format!("{VOTER}[log]\nlevel = \"loud\""), "log.level"),
        (
            format!("{VOTER}[[sign_in.oidc]]\nissuer = \"http://id.example\"\naudience = \"a\""),
            "oidc[0].issuer",
        ),
        (VOTER.replace("c:7500", "c"), "peers.voters[2].address"),
        (VOTER.replace("id = 3", "id = 2"), "peers.voters[2].id"),
        (VOTER.replace("data = \"data\"", ""), "`data`"),
        (VOTER.replace("keys = \"keys\"", ""), "`keys`"),
        (VOTER.replace("\"voter\"", "\"king\""), "`role`"),
    ];
    for (text, key) in cases {
        let message = NodeConfig::parse(&text).unwrap_err().to_string();
        assert!(message.contains(key), "expected {key} in: {message}");
    }
}

#[test]
fn plain_http_is_trusted_only_on_loopback() {
    for url in [
        "https://id.example",
        "http://127.0.0.1:80/keys",
        "http://localhost",
        "http://[::1]:9",
    ] {
        assert!(is_trustworthy_url(url), "{url}");
    }
    for url in [
        "http://id.example",
        "http://localhost:1@id.example",
        "http://127.0.0.1.example",
        "ftp://x",
    ] {
        assert!(!is_trustworthy_url(url), "{url}");
    }
}
