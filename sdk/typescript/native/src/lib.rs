//! Converts between JavaScript values and those of `quorumpay-sdk`. A function throws an `SdkError`.

#[cfg(target_arch = "wasm32")]
#[expect(unsafe_code, reason = "an allocator's interface is unsafe")]
mod allocator;

use std::cell::RefCell;

use quorumpay_sdk::{self as sdk, Function, NetworkFunction, NetworkSource, SdkError};
use serde::{Serialize, de::DeserializeOwned};
use serde_wasm_bindgen::{Deserializer, Serializer};
use wasm_bindgen::prelude::*;

const SERIALIZER: Serializer = Serializer::new().serialize_large_number_types_as_bigints(true);

fn convert_error(error: SdkError) -> JsValue {
    error.serialize(&SERIALIZER).unwrap_or_else(JsValue::from)
}

fn parse_argument<T: DeserializeOwned>(value: JsValue) -> Result<T, JsValue> {
    serde_path_to_error::deserialize(Deserializer::from(value))
        .map_err(|error| convert_error(SdkError::report_malformed(error)))
}

#[wasm_bindgen(js_name = evaluateFunction)]
pub fn evaluate_function(call: JsValue) -> Result<JsValue, JsValue> {
    let value = parse_argument::<Function>(call)?.evaluate().map_err(convert_error)?;
    Ok(value.serialize(&SERIALIZER)?)
}

#[wasm_bindgen]
pub struct Network(sdk::SharedNetwork);

#[wasm_bindgen]
impl Network {
    #[wasm_bindgen(constructor)]
    pub fn new(source: JsValue) -> Result<Self, JsValue> {
        Ok(Self(parse_argument::<NetworkSource>(source)?.parse().map_err(convert_error)?))
    }

    #[wasm_bindgen(js_name = evaluateFunction)]
    pub fn evaluate_function(&self, call: JsValue) -> Result<JsValue, JsValue> {
        let value = parse_argument::<NetworkFunction>(call)?.evaluate(&self.0);
        Ok(value.map_err(convert_error)?.serialize(&SERIALIZER)?)
    }
}

/// A JavaScript exception skips destructors, so no method parses an argument under a mutable borrow.
#[wasm_bindgen]
pub struct Engine(RefCell<sdk::Engine>);

#[wasm_bindgen]
impl Engine {
    #[wasm_bindgen(constructor)]
    pub fn new(network: &Network, options: JsValue) -> Result<Self, JsValue> {
        sdk::Engine::new(network.0.clone(), parse_argument(options)?)
            .map(|engine| Self(engine.into()))
            .map_err(convert_error)
    }

    #[wasm_bindgen(js_name = rankGateways)]
    pub fn rank_gateways(&self, public_key: JsValue) -> Result<Vec<String>, JsValue> {
        parse_argument(public_key).map(|key| self.0.borrow().rank_gateways(key))
    }

    #[wasm_bindgen(js_name = addInput)]
    pub fn add_input(&self, input: JsValue) -> Result<(), JsValue> {
        parse_argument(input).map(|input| self.0.borrow_mut().add_input(input))
    }

    pub fn poll(&self, now_ms: f64, unix_time_ms: f64) -> Result<JsValue, JsValue> {
        let output = self.0.borrow_mut().poll(now_ms, unix_time_ms);
        Ok(output.serialize(&SERIALIZER)?)
    }
}
