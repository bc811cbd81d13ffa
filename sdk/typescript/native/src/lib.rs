//! Converts between JavaScript values and those of `quorumpay-sdk`. A function throws an `SdkError`.

use std::sync::Arc;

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
pub struct Network(Arc<sdk::Network>);

#[wasm_bindgen]
impl Network {
    #[wasm_bindgen(constructor)]
    pub fn new(source: JsValue) -> Result<Self, JsValue> {
        Ok(Self(parse_argument::<NetworkSource>(source)?.parse().map_err(convert_error)?.into()))
    }

    #[wasm_bindgen(js_name = evaluateFunction)]
    pub fn evaluate_function(&self, call: JsValue) -> Result<JsValue, JsValue> {
        let value = parse_argument::<NetworkFunction>(call)?.evaluate(&self.0);
        Ok(value.map_err(convert_error)?.serialize(&SERIALIZER)?)
    }
}

#[wasm_bindgen]
pub struct Engine(sdk::Engine);

#[wasm_bindgen]
impl Engine {
    #[wasm_bindgen(constructor)]
    pub fn new(network: &Network, options: JsValue) -> Result<Self, JsValue> {
        sdk::Engine::new(network.0.clone(), parse_argument(options)?)
            .map(Self)
            .map_err(convert_error)
    }

    #[wasm_bindgen(js_name = rankGateways)]
    pub fn rank_gateways(&self, public_key: JsValue) -> Result<Vec<String>, JsValue> {
        Ok(self.0.rank_gateways(parse_argument(public_key)?))
    }

    #[wasm_bindgen(js_name = addInput)]
    pub fn add_input(&mut self, input: JsValue) -> Result<(), JsValue> {
        parse_argument(input).map(|input| self.0.add_input(input))
    }

    pub fn poll(&mut self, now_ms: f64, unix_time_ms: f64) -> Result<JsValue, JsValue> {
        Ok(self.0.poll(now_ms, unix_time_ms).serialize(&SERIALIZER)?)
    }
}
