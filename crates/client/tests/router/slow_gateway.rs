//! New operations leave a gateway that is much slower than another.

use crate::model::{CAPACITY, Fault, GATEWAY_COUNT, Model, PEAK_RATE};

fn start_model(home_gateway: Option<usize>) -> Model {
    let mut model = Model::with_config(|config| config.home_gateway = home_gateway);
    model.is_certifying = true;
    model
}

/// Runs `rate` payments per millisecond, and returns the share that gateway 0 gets.
fn measure_first_share(model: &mut Model, rate: usize, millis: u64) -> f64 {
    let payment_count = model.gateways[0].payment_count;
    let tags = model.run_load(rate, millis);
    (model.gateways[0].payment_count - payment_count) as f64 / tags.len() as f64
}

#[test]
fn slow_gateway_that_sheds_nothing_loses_its_accounts_within_2_s() {
    for (home_gateway, rate, delay_millis) in
        [(None, PEAK_RATE / 2, 800), (None, PEAK_RATE / 2, 100), (Some(0), 2, 400)]
    {
        let mut model = start_model(home_gateway);
        let undisturbed = model.run_load(rate, 1000);
        model.gateways[0].delay_millis = delay_millis;
        model.run_load(rate, 2000);
        let tags = model.run_load(rate, 5000);
        model.run_until_idle();
        let [before, after] = [undisturbed, tags].map(|tags| model.compute_percentile(tags, 99));
        assert!(after <= before * 3 / 2, "{delay_millis} ms: p99 {before} ms, then {after} ms");
    }
}

#[test]
fn recovered_gateway_gets_its_accounts_back_and_no_payment_is_sent_twice() {
    let mut model = start_model(Some(0));
    model.gateways[0].delay_millis = 200;
    model.run_load(1, 2000);
    assert!(measure_first_share(&mut model, 1, 1000) < 0.01);
    model.gateways[0].delay_millis = 0;
    model.run_load(1, 4000);
    assert!(measure_first_share(&mut model, 1, 1000) > 0.99);
    model.run_until_idle();
    assert_eq!(model.count_sends(), model.submit_times.len());
}

#[test]
fn gateway_that_was_silent_gets_only_trials_until_it_is_prompt() {
    let mut model = start_model(None);
    model.run_load(2, 1000);
    model.gateways[0].fault = Some(Fault::Paused);
    model.run_load(2, 1000);
    model.repair_gateway(0);
    model.run_load(2, 1);
    model.gateways[0].delay_millis = 200;
    assert!(measure_first_share(&mut model, 2, 1000) < 0.01);
    model.gateways[0].delay_millis = 0;
    model.run_load(2, 4000);
    assert!(measure_first_share(&mut model, 2, 1000) > 0.8 / GATEWAY_COUNT as f64);
}

#[test]
fn delay_of_the_validators_moves_no_account() {
    let mut model = start_model(Some(0));
    model.run_load(1, 1000);
    for _ in 0..5 {
        model.capacity = 0;
        model.run_load(1, 400);
        model.capacity = CAPACITY;
        assert!(measure_first_share(&mut model, 1, 600) > 0.99);
    }
}

#[test]
fn prompt_refusals_attract_no_payments() {
    let mut model = start_model(None);
    model.gateways[0].fault = Some(Fault::RefusesPayments);
    (1..GATEWAY_COUNT).for_each(|index| model.gateways[index].delay_millis = 100);
    assert!(measure_first_share(&mut model, 2, 3000) < 1.2 / GATEWAY_COUNT as f64);
}

#[test]
fn faster_gateways_that_shed_get_no_further_payments() {
    let send_ratios = [Some(0), None].map(|home_gateway| {
        let mut model = start_model(home_gateway);
        model.gateways[0].delay_millis = 200;
        // Half of the slow gateway's load fits.
        let window = if home_gateway.is_some() { 18 } else { 33 };
        model.gateways[1..].iter_mut().for_each(|gateway| gateway.window = window);
        model.run_load(5, 2000);
        let send_count = model.count_sends();
        let tags = model.run_load(5, 3000);
        model.run_until_idle();
        (model.count_sends() - send_count) as f64 / tags.len() as f64
    });
    assert!(send_ratios.iter().all(|ratio| *ratio < 1.15), "{send_ratios:?} sends per payment");
}
