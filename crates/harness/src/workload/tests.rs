use super::*;

const HEADER: &str = "name = 'test'\nseed = 1\naccounts = 100\nduration_s = 2\n";
const TRAFFIC: &str = "[[traffic]]\nname = 'a'\n";

fn parse_workload(body: &str) -> Result<Workload, WorkloadError> {
    Workload::from_toml(&format!("{HEADER}{body}"))
}

#[test]
fn committed_workloads_are_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let workload = Workload::load(&path).unwrap();
        assert_eq!(path.file_stem().unwrap(), workload.name.as_str());
    }
}

#[test]
fn omitted_keys_have_the_documented_defaults() {
    let workload = parse_workload(&format!("{TRAFFIC}kind = 'payment'\nrate = 0.5")).unwrap();
    assert_eq!((workload.validator_count, workload.gateway_count), (40, 2));
    assert_eq!(workload.warmup, Duration::from_secs(5));
    assert_eq!(workload.get_genesis_balance(99), 100_000_000_000);
    let traffic = &workload.traffic[0];
    assert_eq!(traffic.senders, Selector { first: 0, count: 100, zipf_exponent: None });
    assert_eq!(traffic.recipients, Recipients::Genesis(traffic.senders));
    assert_eq!(traffic.amount, 10_000..=100_000_000);
    assert_eq!(traffic.interface, Interface::Stream);
    assert_eq!((traffic.client, traffic.reopen_ratio), (ClientKind::Raw, 0.5));
}

#[test]
fn rates_interpolate_and_scale() {
    let body = format!("{TRAFFIC}kind = 'payment'\nrate = [[1, 10], [3, 30], [3, 5]]");
    let mut workload = parse_workload(&body).unwrap();
    workload.scale_rates(2.0).unwrap();
    let rate = &workload.traffic[0].rate;
    assert_eq!([-5.0, 2.0, 9.0].map(|time_s| rate.get_value(time_s)), [20.0, 40.0, 10.0]);
    assert_eq!(rate.get_peak(), 60.0);
    assert!(workload.scale_rates(f64::NAN).is_err());
}

#[test]
fn errors_name_the_key() {
    let traffic = |keys: &str| format!("{TRAFFIC}rate = 1\n{keys}");
    let payment = |keys: &str| traffic(&format!("kind = 'payment'\n{keys}"));
    let fault = |keys: &str| format!("[[faults]]\nat_s = 1\n{keys}");
    let cases = [
        ("gateway = 4".into(), "unknown field `gateway`"),
        ("validator.listen = '127.0.0.1:1'".into(), "`validator.listen` is assigned"),
        ("validators = 3".into(), "`validators` is 3"),
        ("warmup_s = nan".into(), "`warmup_s` is NaN"),
        ("balances = [{ first = 99, count = 2, balance = 1 }]".into(), "`balances[0].count`"),
        (traffic("kind = 'gift'"), "unknown variant `gift`"),
        (traffic("kind = 'payroll'"), "`traffic[0].outputs` is required"),
        (traffic("kind = 'equivocation'\nsplit = [1]"), "`traffic[0].split`"),
        (format!("{TRAFFIC}kind = 'payment'\nrate = 'fast'"), "`rate` is neither"),
        (format!("{TRAFFIC}kind = 'payment'\nrate = [[2, 1], [1, 1]]"), "`traffic[0].rate`"),
        (payment("hops = 2"), "`traffic[0].hops` does not apply"),
        (payment("amount = [5, 4]"), "`traffic[0].amount[1]`"),
        (payment("senders = { first = 100 }"), "`traffic[0].senders.first`"),
        (payment("senders = { distribution = 'new' }"), "`traffic[0].senders.distribution`"),
        (payment(&payment("")), "`traffic[1].name`"),
        (payment("[[traffic]]\nname = 'b'\nkind = 'overdraft'\nrate = 1"), "`traffic[0].senders`"),
        ("genesis_accounts = 101".into(), "`genesis_accounts` is 101"),
        (traffic("kind = 'replay'\nmiss_ratio = 2"), "`traffic[0].miss_ratio` is 2"),
        (traffic("kind = 'sequence_gap'\noutputs = 4097"), "`traffic[0].outputs` is 4097"),
        (payment("miss_ratio = 0"), "`traffic[0].miss_ratio` does not apply"),
        (payment("client = 'phone'"), "unknown variant `phone`"),
        (traffic("kind = 'replay'\nclient = 'raw'"), "`traffic[0].client` does not apply"),
        (payment("client = 'sdk'\ninterface = 'http'"), "`traffic[0].interface` is \"http\""),
        (payment("client = 'wallet'\nreopen_ratio = 2"), "`traffic[0].reopen_ratio` is 2"),
        (
            payment("client = 'wallet'\nexpires_in_s = 1"),
            "`traffic[0].expires_in_s` needs a payment",
        ),
        (payment("client = 'sdk'\nexpires_in_s = 0"), "`traffic[0].expires_in_s` is 0"),
        (payment("reopen_ratio = 0"), "`traffic[0].reopen_ratio` needs `client`"),
        (
            traffic("kind = 'balance_read'\nclient = 'sdk'\nreopen_ratio = 0"),
            "`traffic[0].reopen_ratio` does not apply",
        ),
        (fault("kind = 'throttle'\ncount = 1\ncores = 0"), "`faults[0].cores` is 0"),
        (fault("kind = 'kill'"), "`faults[0].count`"),
        (fault("kind = 'kill'\nindexes = [1, 40]"), "`faults[0].indexes[1]`"),
        (fault("kind = 'delay'\ncount = 1"), "`faults[0].delay_ms` is required"),
        (fault("kind = 'wipe'\ncount = 1\nrole = 'relay'"), "`faults[0].role`"),
    ];
    for (body, expected) in cases {
        let message = parse_workload(&body).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}
