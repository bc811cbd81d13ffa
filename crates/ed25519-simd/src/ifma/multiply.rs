//! Schoolbook multiplication in radix `2^51`, with 52-bit multiply-adds.

use super::vector::Vector;
use crate::lanes::{limbs, unroll};

/// Returns the product of two elements' limbs.
#[inline(always)]
pub fn multiply(a: &[Vector; 5], b: &[Vector; 5]) -> [Vector; 5] {
    // A high half has weight 2^52, which is twice the weight of the next column.
    let mut columns = [Vector::ZERO; 10];
    for i in 0..5 {
        for j in 0..5 {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(a[i], b[j]);
        }
    }
    columns = double_columns(columns);
    for i in 0..5 {
        for j in 0..5 {
            columns[i + j] = columns[i + j].add_low_product(a[i], b[j]);
        }
    }
    fold_columns(columns)
}

/// Computes each cross term once: 30 multiply-adds instead of 50.
#[inline(always)]
pub fn square(a: &[Vector; 5]) -> [Vector; 5] {
    // Horner's rule over the weights 4, 2 and 1: a term doubles if it is a cross term, and
    // doubles again if it is a high half.
    let mut columns = [Vector::ZERO; 10];
    for i in 0..5 {
        for j in i + 1..5 {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(a[i], a[j]);
        }
    }
    columns = double_columns(columns);
    for i in 0..5 {
        columns[2 * i + 1] = columns[2 * i + 1].add_high_product(a[i], a[i]);
        for j in i + 1..5 {
            columns[i + j] = columns[i + j].add_low_product(a[i], a[j]);
        }
    }
    columns = double_columns(columns);
    for i in 0..5 {
        columns[2 * i] = columns[2 * i].add_low_product(a[i], a[i]);
    }
    fold_columns(columns)
}

#[inline(always)]
fn double_columns(columns: [Vector; 10]) -> [Vector; 10] {
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] => columns[i] + columns[i])
}

/// Folds columns 5..10 into columns 0..5 by `2^255 = 19`.
///
/// A low half is below `2^52` and a doubled high half is below `0.51 * 2^52`. The largest result is
/// limb 0: one low half, plus 19 times four low and five high halves, below `126 * 2^52 < 2^59`.
#[inline(always)]
fn fold_columns(columns: [Vector; 10]) -> [Vector; 5] {
    limbs!(i => columns[i] + columns[i + 5] * 19)
}
