//! Compiles the schema with protox, so that the build needs no system protoc.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    #[cfg(feature = "grpc")]
    {
        let mut compiler = protox::Compiler::new(["proto"])?;
        compiler.include_source_info(true);
        compiler.open_file("morrow/v1/morrow.proto")?;
        let output_directory = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
        std::fs::write(
            output_directory.join("descriptor_set.bin"),
            compiler.encode_file_descriptor_set(),
        )?;
        tonic_prost_build::configure()
            .bytes(".")
            .codec_path("crate::codec::BoundedCodec")
            .compile_fds(compiler.file_descriptor_set())?;
    }
    Ok(())
}
