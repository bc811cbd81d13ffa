//! Compiles `src/allocator.c` against the header of the mimalloc version that is linked.

fn main() {
    let include_directory =
        std::env::var_os("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys exports its headers");
    cc::Build::new().include(include_directory).file("src/allocator.c").compile("allocator");
    println!("cargo::rerun-if-changed=src/allocator.c");
}
