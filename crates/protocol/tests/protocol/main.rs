//! Certificate verification, and the encodings that it rests on.

mod certificates;
mod encodings;
