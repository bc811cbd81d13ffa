//! `quorumpay._native`, which converts between Python values and those of `quorumpay-sdk`.

use parking_lot::Mutex;
use pyo3::{create_exception, exceptions::PyException, prelude::*};
use pythonize::{Depythonizer, pythonize};
use quorumpay_sdk::{self as sdk, Function, NetworkFunction, NetworkSource, SdkError};
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

type Object<'py> = Bound<'py, PyAny>;

create_exception!(quorumpay._native, NativeError, PyException, "Its argument is an `SdkError`.");

fn convert_error(error: SdkError) -> PyErr {
    Python::attach(|python| {
        pythonize(python, &error)
            .map_or_else(PyErr::from, |value| NativeError::new_err(value.unbind()))
    })
}

/// An error names only the innermost field, because the outer ones are internal to the package.
fn parse_argument<T: DeserializeOwned>(object: &Object) -> PyResult<T> {
    serde_path_to_error::deserialize(&mut Depythonizer::from_object(object)).map_err(|error| {
        let field = error.path().iter().rfind(|segment| matches!(segment, Segment::Map { .. }));
        let prefix = field.map_or_else(String::new, |field| format!("{field}: "));
        convert_error(SdkError::report_malformed(format_args!("{prefix}{}", error.inner())))
    })
}

#[pyfunction]
fn evaluate_function<'py>(function: Object<'py>) -> PyResult<Object<'py>> {
    let value = parse_argument::<Function>(&function)?.evaluate().map_err(convert_error)?;
    Ok(pythonize(function.py(), &value)?)
}

#[pyclass(frozen)]
struct Network(sdk::SharedNetwork);

#[pymethods]
impl Network {
    #[new]
    fn new(source: Object) -> PyResult<Self> {
        Ok(Self(parse_argument::<NetworkSource>(&source)?.parse().map_err(convert_error)?))
    }

    fn evaluate_function<'py>(&self, function: Object<'py>) -> PyResult<Object<'py>> {
        let (python, function) = (function.py(), parse_argument::<NetworkFunction>(&function)?);
        Ok(pythonize(
            python,
            &python.detach(|| function.evaluate(&self.0)).map_err(convert_error)?,
        )?)
    }
}

#[pyclass(frozen)]
struct Engine(Mutex<sdk::Engine>);

#[pymethods]
impl Engine {
    #[new]
    fn new(network: &Network, options: Object) -> PyResult<Self> {
        let engine = sdk::Engine::new(network.0.clone(), parse_argument(&options)?);
        Ok(Self(engine.map_err(convert_error)?.into()))
    }

    fn rank_gateways(&self, public_key: Object) -> PyResult<Vec<String>> {
        let public_key = parse_argument(&public_key)?;
        Ok(self.0.lock().rank_gateways(public_key))
    }

    fn add_input(&self, input: Object) -> PyResult<()> {
        let input = parse_argument(&input)?;
        self.0.lock().add_input(input);
        Ok(())
    }

    fn poll<'py>(
        &self,
        python: Python<'py>,
        now_ms: f64,
        unix_time_ms: f64,
    ) -> PyResult<Object<'py>> {
        Ok(pythonize(python, &python.detach(|| self.0.lock().poll(now_ms, unix_time_ms)))?)
    }
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{Engine, NativeError, Network, evaluate_function};
}
